"""Right: after losing every process but no server's machine, `recover --down-for` brings the
cluster back in its era, however long the stop (C38).
Trigger: all servers and agents stop for 15 minutes, which pass here by advancing every clock alike.
One more host, which has no span yet, then starts with them. With the argument `rebooted` there is
no such host, but the three have rebooted. In the control neither happens."""

import sys
import time

from restart import UNATTENDED, vouch
from world import MS, World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
STOP = 15 * 60 * 1000 * MS
with World() as w:
    w.one_site(S, H, "east")
    time.sleep(2)
    era = w.status()["era"]
    w.kill(*S, *H)
    stopped = time.monotonic()
    if "rebooted" in sys.argv and "control" not in sys.argv:
        w.power_off(*H)
    for name in [*S, *H, "new"]:
        w.jump(name, counters=STOP, wall=STOP)
    for name in H if {"rebooted", "control"} & {*sys.argv} else ["new", *H]:
        w.host(name, "east")
    w.start(*S)
    until(lambda: w.status().get("steerer"), 10, "no steerer")
    if UNATTENDED:  # no span can be read, so none can narrow
        read = until(lambda: any(w.now(name) for name in H), 8)
        waits = w.status().get("waits", [])
        counts_down = any(wait.get("left_ns") for wait in waits)
        verdict(read or not counts_down or disorder(w.reads)[0], f"status has {waits}")
    if not until(lambda: "--down-for DURATION`" in w.admin("status").stdout, 5):
        verdict(True, "status doesn't name the command")
    vouch(w.admin, stopped, STOP / MS / 1000)
    back = until(lambda: all(w.now(name) for name in H), 3) and w.status()["era"] == era
    verdict(
        not back or disorder(w.reads)[0],
        f"the hosts {'read' if back else 'get no time'}; status has {w.status().get('waits')}",
    )
