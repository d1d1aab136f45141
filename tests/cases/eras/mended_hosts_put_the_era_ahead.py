"""Right: no era begins ahead of the date, unless the wall clocks are behind the time given (C59).
Trigger: two of five hosts had wall clocks that were a day slow, and the other three are new. After
a power cut every wall clock is right, and the disks are restored from before the last era. No stamp
has ever led the date. In the control no clock was ever slow.
"""

import sys
import time

from power_cuts import HOUR, S, disks_of, power_on_and_read, put_back
from world import World, verdict

OLD, NEW = ["h1", "h2"], ["h3", "h4", "h5"]
SLOW = 0 if "control" in sys.argv else 24 * HOUR
with World() as w:
    w.software_clocks()
    for name in S + OLD:  # the story begins an hour ago
        w.jump(name, wall=-HOUR - SLOW * (name in OLD))
    w.init(dict.fromkeys(S, "east"))
    power_on_and_read(w, OLD)
    backup = disks_of(w)
    w.power_off(*S, *OLD)
    for name in S + OLD:
        w.jump(name, wall=HOUR)
    power_on_and_read(w, OLD, "--no-host-survived")
    w.power_off(*S, *OLD)
    for h in OLD:
        w.jump(h, wall=SLOW)
    put_back(w, backup)
    power_on_and_read(w, OLD + NEW, "--no-host-survived")
    lead = w.now("h3")[0] / 1e9 - time.time()
    verdict(lead > 3, f"every wall clock is right, and stamps lead the date by {lead:.0f} s")
