"""Right: a sound host whose span shows a vote's error keeps that span for as long as its agent
runs, and stays in order with other sound hosts (B1).

Trigger: as in late_sound_host_takes_the_votes_wrong_time, but before the sound host's cut heals,
the servers' processes are restarted, with no reboot. The control has no restart.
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
    net.cut(["ha7"])
    net.start(*net.core)
    until(net.whole, 10, "the servers got no time")
    time.sleep(5)
    if "control" not in sys.argv:
        net.kill(*net.core)
        net.start(*net.core)
        until(net.whole, 10, "the servers did not keep their time")
    net.heal()
    judge_pair(net, ("ha7", "ha8"), 10)
