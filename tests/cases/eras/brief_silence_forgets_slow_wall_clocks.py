"""Right: a new era begins above all earlier reads (C4, B1), even if the servers' wall clocks have
gone back, as long as "the operator's or half of the hosts' clocks show it" (docs/guarantees.md).
Trigger: all machines lose power, and the servers are restored from a backup that is two hours old.
Their wall clocks come back an hour slow. Three hosts show that, so the era waits, and `status` says
why. The hosts are then silent for 6 s. No operator acts. refuse_ms is 3, to shorten the waits. In
the control the hosts are never silent."""

import signal
import sys
import time

from power_cuts import HOUR, H, judge_order, restore_with_slow_wall_clocks
from world import World

with World() as w:
    restore_with_slow_wall_clocks(w, H, HOUR)
    time.sleep(25)
    print([wait["remedy"][-190:] for wait in w.status()["waits"]])
    if "control" not in sys.argv:
        w.signal(signal.SIGSTOP, *H)
    time.sleep(6)
    w.signal(signal.SIGCONT, *H)
    judge_order(w, H, 8)
