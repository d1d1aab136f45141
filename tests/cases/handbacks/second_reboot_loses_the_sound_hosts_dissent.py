"""Right: a sound host that has kept its span stays in order with other sound hosts (B1, C40).

Trigger: all servers reboot, and six of the site's seven hosts are frozen for 10 ms meanwhile. Seven
more are 60 ms away. As soon as the servers have challenged the sound host, they reboot again. An
eighth host, whose agent is stopped, is the yardstick. The control has no second reboot.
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
    net.start(*net.core)
    until(lambda: net.doubts("ha7") and net.now("ha7", "site"), 10, "no host is challenged")
    if "control" not in sys.argv:
        time.sleep(0.5)
        net.off(*net.core)
        net.start(*net.core)
    judge_pair(net, ("ha7", "ha8"), 15)
