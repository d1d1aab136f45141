"""Right: an era waits only "for as long as the servers' wall clocks are behind" the operator's, and
"if yours was wrong, set it right and repeat the command" (docs/runbook.md).
Trigger: after a power cut one server of three stays dead, so the operator runs a plain `recover`,
on a machine whose clock is nine hours fast. They set it right and repeat it. In the control
it was always right. A refuse_ms of 3 shortens the wait of 18 minutes."""

import os
import sys
import time

from dates import own_wall_clock
from world import World, until, verdict

SERVERS, HOSTS = ["s1", "s2", "s3"], ["h1", "h2", "h3"]


def start(w, servers):
    w.start(*servers)
    for name in HOSTS:
        w.host(name, "east")


with World() as w:
    own_wall_clock(w.dir).value = 9 * 3600 * 10**9
    w.software_clocks()
    w.init(dict.fromkeys(SERVERS, "east"), "--refuse-ms", 3)
    start(w, SERVERS)
    until(lambda: all(map(w.now, HOSTS)), 20, "no time")
    w.power_off(*SERVERS, *HOSTS)
    start(w, SERVERS[:2])
    time.sleep(2)
    if "control" not in sys.argv:
        os.environ["LD_PRELOAD"] = str(w.dir / "shim.so")
    first = w.admin("recover", "--yes")
    os.environ.pop("LD_PRELOAD", None)
    until(lambda: first.returncode == 0, 0.1, first.stderr)
    second = w.admin("recover", "--yes")
    if until(lambda: all(map(w.now, HOSTS)), 60):
        verdict(False, "the hosts read again")
    left = w.status()["waits"][0]["left_ns"] / 1e9
    verdict(True, f"with every clock right, a repeat exits {second.returncode}; {left:.0f} s left")
