"""Right: a new era begins above all earlier reads (C4, B1), even if the servers' wall clocks have
gone back, as long as "the operator's or half of the hosts' clocks show it" (docs/guarantees.md).
Trigger: all machines lose power, and the servers are restored from a backup that is two hours old.
Their wall clocks come back an hour slow. Three hosts show that, so the era waits, and `status` says
why. The hosts are then silent for 6 s. No operator acts. refuse_ms is 3, to shorten the waits. In
the control the hosts are never silent."""

import signal
import sys
import time
from pathlib import Path

from world import World, disorder, until, verdict

S, HOUR = ["s1", "s2", "s3"], 3600 * 10**9
H = ["h1", "h2", "h3"]
with World() as w:

    def power_on():
        w.start(*S)
        for h in H:
            w.host(h, "east")
        until(lambda: w.status().get("steerer"), 20, "no steerer")

    if "0.5.0" in sys.argv:
        w.bin = Path("build-ci/0.5.0/build/bin").resolve()
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    w.healthy()
    backup = {s: w.state(s).read_bytes() for s in S}
    w.signal(signal.SIGSTOP, *S, *H)
    handles, w.handles = w.handles, {}
    time.sleep(0.05)
    for name in S + H:  # two hours pass
        w.jump(name, counters=2 * HOUR, wall=2 * HOUR)
    w.signal(signal.SIGCONT, *S, *H)
    w.handles = handles
    until(lambda: all(map(w.now, H)), 20, "the hosts don't read two hours later")
    time.sleep(1)
    w.power_off(*S, *H)
    for s in S:
        w.state(s).write_bytes(backup[s])
        w.jump(s, wall=-HOUR)
    power_on()
    time.sleep(25)
    print([wait["remedy"][-190:] for wait in w.status()["waits"]])
    if "control" not in sys.argv:
        w.signal(signal.SIGSTOP, *H)
    time.sleep(6)
    w.signal(signal.SIGCONT, *H)
    reads = until(lambda: all(map(w.now, H)), 8)
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"the hosts {'read' if reads else 'refuse'};"
        f" {count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
