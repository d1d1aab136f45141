"""docs/languages.md: a clock may be shared between threads, and ids come in virtual ones too.
Right: a service that takes one id in a new virtual thread for each request goes on doing so under
-XX:+DisableExplicitGC with a limit on direct memory, as only 200 threads live at a time. Needs Java
21 ($JAVA_HOME) and build/java. `control` uses a pool of platform threads."""

import os
import subprocess
import sys
from pathlib import Path

from world import World, until, verdict

PROGRAM = r"""
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
public class Requests {
  public static void main(String[] words) throws Exception {
    var ids = new AtomicLong();
    var failure = new AtomicReference<Throwable>();
    var room = new Semaphore(200);
    try (var clock = spanclock.Clock.open(java.nio.file.Path.of(words[0]));
         var threads = words[1].equals("pool") ? Executors.newFixedThreadPool(8) :
             Executors.newVirtualThreadPerTaskExecutor()) {
      for (long end = System.nanoTime() + 30_000_000_000L;
          System.nanoTime() < end && failure.get() == null;) {
        room.acquire();
        threads.execute(() -> {
          try { clock.nextId(); ids.incrementAndGet(); } catch (Throwable error) {
              failure.set(error); } finally { room.release(); }
        });
      }
    }
    System.out.println(ids + " ids, " + (failure.get() == null ? "and no error" : "and then " +
        failure.get()));
    System.exit(failure.get() instanceof OutOfMemoryError ? 3 : failure.get() == null ? 0 : 4);
  }
}
"""
with World() as w:
    (w.dir / "Requests.java").write_text(PROGRAM)
    w.init({"s1": "east"})
    w.start("s1")
    w.host("h1", "east")
    until(lambda: w.now("h1"), 20, "no span")
    java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
    done = subprocess.run(
        [
            java,
            "-Xms2g",
            "-Xmx2g",
            "-XX:+UseG1GC",
            "-XX:+DisableExplicitGC",
            "-XX:MaxDirectMemorySize=10M",
            "-Djava.library.path=build/lib",
            "-cp",
            "build/java/spanclock.jar",
            w.dir / "Requests.java",
            w.shm / "h1.page",
            "pool" if "control" in sys.argv else "virtual",
        ],
        capture_output=True,
        text=True,
    )
if done.returncode not in (0, 3):
    print("could not set the scene:", done.stdout, done.stderr[-500:])
    sys.exit(2)
verdict(done.returncode, done.stdout.strip())
