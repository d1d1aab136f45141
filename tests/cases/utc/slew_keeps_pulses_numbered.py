"""Right: UTC is contained, or refused, though the clock is moved behind a chronyd that follows
pulses, and four hours pass (U1, U7).
Trigger: while the one reference's pulses are away, its wall clock is slewed back by a second, at
1.3%. In the control it is stepped."""

import sys
import time

import pulses
import references
import skipped_hours
from references import S

SLEW_S = 1e-6 if "control" in sys.argv else 80
skipped_hours.away.set()
time.sleep(2)
began = time.monotonic()
while references.wall_shift.value > -S:
    references.wall_shift.value = -int(min((time.monotonic() - began) / SLEW_S, 1) * S)
    time.sleep(0.002)
time.sleep(2)
skipped_hours.away.clear()
time.sleep(20)
skipped_hours.skip()
pulses.judge(10)
