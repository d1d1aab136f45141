"""Right: any thread may call a writer, and `watermark` answers: with a time, or with an error (W3,
W4). The binding means to survive a StackOverflowError in a call (java_close_after_stack_overflow).
Trigger: a chain of acknowledgements ends one id at each level of a recursion, and overflows the
stack; the server catches that. A list of the IdWriter stays locked, so `watermark` never returns
again, in any thread, and `begin` and `end` hang when they meet that list. It depends on what the
JIT has compiled, so up to 20 JVMs are tried, with default options. `control` lets the recursion end
in time. Needs build/java."""

import os
import subprocess
import sys
from pathlib import Path

from local import cluster, verdict

PROGRAM = r"""
import spanclock.*;
public class Deep {
  static volatile int overflows, requests;
  static final java.util.ArrayDeque<Id> open = new java.util.ArrayDeque<>();
  static long walk(IdWriter writer, int depth) {
    if (depth == 0 || open.isEmpty()) return 0;
    Id id = open.poll();
    writer.end(id);
    return id.timeNs() ^ walk(writer, depth - 1);
  }
  static long handle(IdWriter writer, int layers, int depth) {
    return layers == 0 ? walk(writer, depth) : 1 + handle(writer, layers - 1, depth);
  }
  static Thread start(Runnable work) {
    var thread = new Thread(work);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
  public static void main(String[] words) throws Exception {
    var writer = Clock.open(java.nio.file.Path.of(words[0])).newWriter();
    var worker = start(() -> {
      for (; requests < 300; ++requests) {
        while (open.size() < 100_000) open.add(writer.begin());
        try { handle(writer, requests, Integer.parseInt(words[1])); }
        catch (StackOverflowError error) { ++overflows; }
      }
    });
    for (int seen = -1; worker.isAlive() && seen != requests; worker.join(2000)) seen = requests;
    var heartbeat = start(writer::watermark);
    heartbeat.join(5000);
    String at = "";
    for (var frame : heartbeat.getStackTrace())
      if (at.isEmpty() && frame.getClassName().startsWith("spanclock")) at = ", at " + frame;
    System.out.println("after " + overflows + " stack overflows in " + requests + " requests,"
        + " watermark() " + (heartbeat.isAlive() ? "has not returned in 5 s" + at : "returned"));
    System.exit(heartbeat.isAlive() ? 3 : 0);
  }
}
"""
java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
with cluster() as (folder, nodes):
    (folder / "Deep.java").write_text(PROGRAM)
    for attempt in range(1, 21):
        done = subprocess.run(
            [java, "-cp", "build/java/spanclock.jar", folder / "Deep.java"]
            + [nodes["hosts"][0]["page"], "1000" if "control" in sys.argv else "10000000"],
            capture_output=True,
            text=True,
        )
        if done.returncode:
            break
if done.returncode not in (0, 3):
    print("could not set the scene:", done.stdout, done.stderr[-500:])
    sys.exit(2)
verdict(done.returncode, f"JVM {attempt}: {done.stdout.strip()}")
