"""Clock.close() is "safe beside other threads' calls" and waits only for calls in progress (its
Javadoc).
Right: it returns after a request has ended in a StackOverflowError while it read the clock, as a
recursion over deep input does. Needs build/java. `control` lets the recursion end in time."""

import os
import subprocess
import sys
from pathlib import Path

from world import World, until, verdict

PROGRAM = r"""
public class Deep {
  static long walk(spanclock.Clock clock, int depth) { return depth == 0 ? 0 :
      clock.now().latestNs() ^ walk(clock, depth - 1); }
  static long handle(spanclock.Clock clock, int layers, int depth) {
      return layers == 0 ? walk(clock, depth) : 1 + handle(clock, layers - 1, depth); }
  public static void main(String[] words) throws Exception {
    var clock = spanclock.Clock.open(java.nio.file.Path.of(words[0]));
    int overflows = 0;
    for (int request = 0; request < 100; ++request) {
      try { handle(clock, request, Integer.parseInt(words[1]));
          } catch (StackOverflowError error) { ++overflows; }
    }
    var closer = new Thread(clock::close);
    closer.setDaemon(true);
    closer.start();
    closer.join(10_000);
    System.out.println("after " + overflows + " stack overflows, close() " + (closer.isAlive() ?
        "has not returned in 10 s" : "returned"));
    System.exit(closer.isAlive() ? 3 : 0);
  }
}
"""
with World() as w:
    (w.dir / "Deep.java").write_text(PROGRAM)
    w.init({"s1": "east"})
    w.start("s1")
    w.host("h1", "east")
    until(lambda: w.now("h1"), 20, "no span")
    java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
    done = subprocess.run(
        [
            java,
            "-Djava.library.path=build/lib",
            "-cp",
            "build/java/spanclock.jar",
            w.dir / "Deep.java",
            w.shm / "h1.page",
            "100" if "control" in sys.argv else "10000000",
        ],
        capture_output=True,
        text=True,
    )
if done.returncode not in (0, 3):
    print("could not set the scene:", done.stdout, done.stderr[-500:])
    sys.exit(2)
verdict(done.returncode, done.stdout.strip())
