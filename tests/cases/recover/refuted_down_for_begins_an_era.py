"""Right: `--down-for` "is refused ... if the steerer's own files show that it ran then", each
second too many costs at most 0.5 ms (docs/runbook.md), and no single clock can make an era begin
early (docs/guarantees.md).
Trigger: all servers reboot, and one comes back with its wall clock 30 minutes fast. A host that is
out of reach reads on. `--down-for 20m` is given, though every disk has a frame that is seconds old
by the other two wall clocks, the operator's and the hosts'. In the control no clock is fast."""

import signal
import sys
import time

from world import World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "a"))
    w.start(*S)
    for host in [*H, "away"]:
        w.host(host, "a")
    w.healthy()
    until(lambda: all(map(w.now, [*H, "away"])), 10, "the hosts don't read")
    w.signal(signal.SIGSTOP, "away")
    w.power_off(*S, *H)
    if "control" not in sys.argv:
        w.jump("s3", wall=1800 * 10**9)
    w.start(*S)
    for host in H:
        w.host(host, "a")
    until(lambda: w.status().get("steerer"), 20, "no steerer")
    done = w.admin("recover", "--yes", "--down-for", "20m", "--timeout", 10)
    print(done.stdout, done.stderr)
    time.sleep(3)
    count, worst = disorder(w.reads)
    verdict(
        count or done.returncode == 0,
        f"recover exits {done.returncode}; {count} reads lie below earlier ones,"
        f" by up to {worst / 1000:.1f} s",
    )
