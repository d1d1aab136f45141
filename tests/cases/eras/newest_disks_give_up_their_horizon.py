"""Right: a new era begins above all earlier reads (C4, B1). On the last disks written, that needs
no wall clock (docs/safety.md, and the runbook's table of what must be true). A wait is right too.
Trigger: every machine loses power, and the servers' wall clocks come back 10 minutes slow. The
servers first start on yesterday's copies of their disks, and wait for an era. The operator reboots
each on its last disk, one at a time. Only then is `recover --no-host-survived` run. In the control
they start on the last disks at once."""

import sys
import time

from power_cuts import (H, S, all_in, check_no_time, cut_power_after_a_day, recover_and_judge,
                        start_on)
from world import World, until

with World() as w:
    old, last = cut_power_after_a_day(w)
    start_on(w, last if "control" in sys.argv else old)
    for name in S:
        w.power_off(name)
        w.state(name).write_bytes(last[name])
        w.start(name)
        time.sleep(1)
        until(lambda: all_in(w), 20, f"{name} doesn't come back")
    check_no_time(w)
    recover_and_judge(w, H, 8)
