"""Right: a new era begins above all earlier reads (C4, B1). On the last disks written, that needs
no wall clock (docs/safety.md, and the runbook's table of what must be true). A wait is right too.
Trigger: every machine loses power, and the servers' wall clocks come back 10 minutes slow. The
servers first start on yesterday's copies of their disks, and wait for an era. The operator stops
them all, puts back the last `state` files written, and starts them again, with no reboot. Only then
is `recover --no-host-survived` run. In the control they start on the last disks at once."""

import sys

from power_cuts import H, S, check_no_time, cut_power_after_a_day, recover_and_judge, start_on
from world import World

with World() as w:
    old, last = cut_power_after_a_day(w)
    if "control" not in sys.argv:
        start_on(w, old)
        check_no_time(w)
        (w.power_off if "rebooted" in sys.argv else w.kill)(*S)
    start_on(w, last)
    recover_and_judge(w, H, 8)
