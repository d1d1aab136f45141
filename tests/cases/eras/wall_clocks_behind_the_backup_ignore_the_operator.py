"""Right: a new era begins above all earlier reads (C4, B1), even if the servers' wall clocks have
gone back, as long as "the operator's or half of the hosts' clocks show it" (docs/guarantees.md).
Trigger: all machines lose power, and the servers are restored from a backup that is two hours old.
Their wall clocks come back three hours slow, so behind the backup. The operator's and both hosts'
are right. refuse_ms is 3, to shorten the waits. The control has a third host."""

import sys

from power_cuts import HOUR, H, recover_and_judge, restore_with_slow_wall_clocks
from world import World

hosts = H if "control" in sys.argv else H[:2]
with World() as w:
    restore_with_slow_wall_clocks(w, hosts, 3 * HOUR)
    recover_and_judge(w, hosts, 75)
