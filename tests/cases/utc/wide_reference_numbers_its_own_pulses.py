"""Right: UTC is contained, or refused, though the clock is moved behind a chronyd that follows
pulses, and four hours pass (U1, U7).
Trigger: the one reference's wall clock is stepped back by 0.6 s. It rightly spans both times, so
the cluster's UTC holds chronyd's wrong one. In the control the step is 1 s."""

import sys
import time

import pulses
import references
import skipped_hours
from references import S

time.sleep(1.05 - time.time() % 1)
with pulses.stepping:
    references.wall_shift.value = -S if "control" in sys.argv else -6 * S // 10
time.sleep(20)
skipped_hours.skip()
pulses.judge(10)
