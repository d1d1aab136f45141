"""Right: after losing every process but no server's machine, the cluster returns by itself, and
width returns as before (C37, C38).
Trigger: all servers and agents stop for 15 minutes, which pass here by advancing every clock alike.
One more host, which has no span yet, then starts with them. With the argument `rebooted` there is
no such host, but the three have rebooted. In the control neither happens."""

import sys
import time

from world import MS, World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
STOP = 15 * 60 * 1000 * MS
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    for name in H:
        w.host(name, "east")
    w.healthy()
    time.sleep(2)
    w.kill(*S, *H)
    if sys.argv[1:] == ["rebooted"]:
        w.power_off(*H)
    for name in [*S, *H, "new"]:
        w.jump(name, counters=STOP, wall=STOP)
    for name in H if sys.argv[1:] else ["new", *H]:
        w.host(name, "east")
    w.start(*S)
    back = until(lambda: all(w.now(name) for name in H), 20)
    verdict(
        not back or disorder(w.reads)[0],
        f"the hosts {'read' if back else 'get no time'}; status has {w.status().get('waits')}",
    )
