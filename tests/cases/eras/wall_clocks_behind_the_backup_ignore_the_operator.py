"""Right: a new era begins above all earlier reads (C4, B1), even if the servers' wall clocks have
gone back, as long as "the operator's or half of the hosts' clocks show it" (docs/guarantees.md).
Trigger: all machines lose power, and the servers are restored from a backup that is two hours old.
Their wall clocks come back three hours slow, so behind the backup. The operator's and both hosts'
are right. refuse_ms is 3, to shorten the waits. The control has a third host."""

import signal
import sys
import time
from pathlib import Path

from world import World, disorder, until, verdict

S, HOUR = ["s1", "s2", "s3"], 3600 * 10**9
H = ["h1", "h2", "h3"] if "control" in sys.argv else ["h1", "h2"]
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
        w.jump(s, wall=-3 * HOUR)
    power_on()
    code = w.admin("recover", "--yes", "--no-host-survived").returncode
    reads = until(lambda: all(map(w.now, H)), 75)
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"recover exits {code}, and the hosts {'read' if reads else 'refuse'};"
        f" {count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
