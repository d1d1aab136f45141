"""Right: a virtual thread in `waitPast` holds no carrier, and a wait throws when it is interrupted
(docs/languages.md; L39 says that `RemoteClock` has the same calls).
Trigger: on Java 21 with four carriers, four virtual threads commit through a `RemoteClock` while
the servers are silent for 5 s. If each held its carrier, no other virtual thread would
run, such as one that answers a health check. Then the four are interrupted.
`control`: the same commits and outage on a page's `Clock`."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from world import World, verdict

PROGRAM = r"""
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

public class Service {
  public static void main(String[] words) throws Exception {
    Duration patience = Duration.ofSeconds(10);
    Runnable commit;
    if (words[0].equals("remote")) {
      var clock = spanclock.RemoteClock.open(Path.of(words[1]));
      commit = () -> clock.waitPast(clock.nextId(patience).timeNs(), patience);
    } else {
      var clock = spanclock.Clock.open(Path.of(words[1]));
      commit = () -> clock.waitPast(clock.nextId().timeNs(), patience);
    }
    commit.run();
    var longest = new AtomicLong();
    Thread.startVirtualThread(() -> {
      for (long last = System.nanoTime();;) {
        java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
        long now = System.nanoTime();
        longest.accumulateAndGet(now - last, Math::max);
        last = now;
      }
    });
    System.out.println("ready");
    System.in.read();
    Thread[] requests = new Thread[4];
    for (int n = 0; n < 4; n++) requests[n] = Thread.startVirtualThread(commit);
    Thread.sleep(1000);
    long interrupted = System.nanoTime();
    for (Thread request : requests) request.interrupt();
    for (Thread request : requests) request.join();
    long ended = System.nanoTime() - interrupted;
    Thread.sleep(200);
    System.out.println(longest.get() / 1000000 + " " + ended / 1000000);
  }
}
"""
with World() as w:
    servers = ["s1", "s2", "s3"]
    w.init(dict.fromkeys(servers, "a"))
    w.start(*servers)
    w.host("h1", "a")
    w.healthy()
    (w.dir / "Service.java").write_text(PROGRAM)
    control = sys.argv[1:] == ["control"]
    config = w.dir / "prod/hosts/a/agent.toml"
    clock = ["page", w.shm / "h1.page"] if control else ["remote", config]
    java = w.procs["java"] = subprocess.Popen(
        [Path(os.environ["JAVA_HOME"], "bin/java"), "-Djdk.virtualThreadScheduler.parallelism=4"]
        + ["-cp", "build/java/spanclock.jar", w.dir / "Service.java", *clock],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    if java.stdout.readline() != "ready\n":
        sys.exit(2)
    w.signal(signal.SIGSTOP, *servers)
    print(file=java.stdin, flush=True)
    time.sleep(5)
    w.signal(signal.SIGCONT, *servers)
    stood_still, ended = map(int, java.stdout.readline().split())
    verdict(
        stood_still > 3000 or ended > 3000,
        f"a virtual thread that never uses the clock stood still for {stood_still} ms; the commits"
        f" ended {ended} ms after their interrupts",
    )
