"""Near a leap second, references whose sources smear it must be widened, so that reads fail and
don't miss UTC (U8, U1).
Trigger: the chronyds have `leapsectz right/UTC`, as Debian's chrony.conf has by default, so they
announce the leap second from tzdata although their sources smear it. The date is 2016-12-31 23:00.
The control leaves `leapsectz` out."""

import sys
import time

from references import S, Truth, bring_up, miss, states, wall_shift, watch
from sandbox import os

control = sys.argv[1:] == ["control"]
LIST, MIDNIGHT = "/usr/share/zoneinfo/leap-seconds.list", 1483228800 * S
if not os.path.exists(LIST) or not os.path.exists("/usr/share/zoneinfo/right/UTC"):
    print("could not set the scene: tzdata lacks leap-seconds.list or right/UTC")
    sys.exit(2)
Truth.shift = wall_shift.value = MIDNIGHT - 3600 * S - time.time_ns()
# eleven hours into a smear from noon to noon; the sources announce nothing
Truth.error = [-11 * S // 24] * 3
try:
    clock, _ = bring_up(
        "iburst minpoll 0 maxpoll 0" + ("" if control else "\nleapsectz right/UTC"), leap_list=LIST
    )
except SystemExit:  # no read of UTC succeeded in 20 s
    said = states()
    print(f"reads of UTC are refused, and the references are {said}")
    sys.exit(0 if "leap_doubt" in said else 2)
wrong, worst, refused = watch(clock, 10)
print(
    f"an hour before a smeared leap second, reads missed UTC for {wrong:.1f} of 10 s, by up to"
    f" {worst:.1f} ms (half-width {miss.half_width:.1f} ms), and the references are {states()}"
)
sys.exit(1 if wrong else 0)
