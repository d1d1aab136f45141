"""Right: after a long power cut `recover --no-host-survived` begins an era soon, and one server's
bad clock is outvoted (C42, C20).
Trigger: one of three servers is down for a while, and another's wall clock is a day slow. All then
lose power for an hour, and all come back, on their own disks and with right wall clocks. In the
control no clock was slow."""

import sys
import time

from power_cuts import HOUR, H, S, found, power_on
from world import World, until, verdict

SLOW = 0 if "control" in sys.argv else 24 * HOUR
with World() as w:
    found(w)
    w.power_off("s3")
    w.jump("s2", wall=-SLOW)
    time.sleep(3)
    w.power_off(*S, *H)
    w.jump("s2", wall=SLOW)
    for name in S + H:
        w.jump(name, counters=HOUR, wall=HOUR)
    power_on(w)
    code = w.admin("recover", "--yes", "--no-host-survived").returncode
    reads = until(lambda: all(map(w.now, H)), 10)
    verdict(not reads, f"recover exits {code}; waits: {w.status()['waits']}")
