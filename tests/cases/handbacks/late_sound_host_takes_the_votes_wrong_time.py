"""Right: a sound host that has kept its span stays in order with other sound hosts (B1).

Trigger: all servers reboot, and six of the site's seven hosts are frozen for 10 ms meanwhile. Seven
more are 60 ms away. The sound host is cut off until the vote is over. An eighth host, whose agent
is stopped, is the yardstick. The control has no cut.
"""

import sys
import time

from disorder import judge_pair
from net import Net, until

with Net([3, 0], hosts=[8, 7], rtt_ms=60, remote=False, burst=0, drift=0.3) as net:
    net.up()
    net.finish()
    net.kill("ha8")
    net.off(*net.core)
    time.sleep(0.5)
    net.freeze(net.hosts[:6], 0.01, wall_set_right=False)
    if "control" not in sys.argv:
        net.cut(["ha7"])
    net.start(*net.core)
    until(net.whole, 10, "the servers got no time")
    time.sleep(1)
    net.heal()
    judge_pair(net, ("ha7", "ha8"), 15)
