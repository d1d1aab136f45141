"""Right: hosts that jumped, were challenged and have synced since give rebooted servers the right
time. Hosts that never jumped stay in order (B1).

Trigger: three of a site's nine hosts are frozen for 20 ms while the servers reboot, and are
challenged. They sync again for 5 s. Then the servers and the five other running hosts reboot.
A ninth host, whose agent is stopped, is the yardstick. The control has no freeze.
"""

import sys
import time

from disorder import judge_pair
from net import Net, until

with Net([3, 0], hosts=[9, 7], rtt_ms=60, remote=False, burst=0, drift=0.3) as net:
    jumpers, others = net.hosts[:3], net.hosts[3:8]
    net.up()
    net.finish()
    net.kill("ha9")
    net.off(*net.core)
    time.sleep(0.5)
    if "control" not in sys.argv:
        net.freeze(jumpers, 0.02, wall_set_right=False)
    net.start(*net.core)
    until(net.whole, 10, "the servers got no time")
    time.sleep(5)
    net.off(*net.core, *others)
    net.start(*net.core, *others)
    until(lambda: net.whole() and net.now("ha4", "site"), 15, "the servers got no time")
    judge_pair(net, ("ha4", "ha9"), 10)
