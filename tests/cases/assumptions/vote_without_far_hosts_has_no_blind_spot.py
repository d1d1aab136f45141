"""Right: unless other sites are near enough to show who has jumped, a sound host keeps its span
beside a voted time (B1).

Trigger: as in late_sound_host_takes_the_votes_wrong_time, but the far site is cut off during the
vote, so that it shows nothing. With the argument `one-site` there is no far site. In the control
it is heard, though its spans are too wide to show the error.
"""

import sys
import time

from disorder import judge_pair
from net import Net, until

shape, hosts = ([3], [8]) if "one-site" in sys.argv else ([3, 0], [8, 7])
with Net(shape, hosts=hosts, rtt_ms=60, remote=False, burst=0, drift=0.3) as net:
    net.up()
    net.finish()
    net.kill("ha8")
    net.off(*net.core)
    time.sleep(0.5)
    net.freeze(net.hosts[:6], 0.01, wall_set_right=False)
    net.cut(["ha7"])
    if "control" not in sys.argv:
        net.cut(net.insite("b"))
    net.start(*net.core)
    until(net.whole, 10, "the servers got no time")
    time.sleep(1)
    net.heal()
    judge_pair(net, ("ha7", "ha8"), 10)
