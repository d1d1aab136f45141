"""Right: a sound host that has kept its span stays in order with other sound hosts (B1).

Trigger: three of a site's five hosts jump 5 ms ahead, just as its servers' wall clocks step by
60 ms. Another site keeps the time. A sixth host, whose agent is stopped, is the yardstick.
In the control two hosts jump.
"""

import sys

from disorder import judge_pair
from net import MS, Net

with Net([3, 2], hosts=[6, 0], rtt_ms=16, remote=False, burst=0, drift=0.1) as net:
    net.up()
    net.finish()
    net.kill("ha6")
    for host in net.hosts[: 2 if "control" in sys.argv else 3]:
        net.jump(host, 5 * MS, 5 * MS, 5 * MS)
    for server in net.core[:3]:
        net.jump(server, wall=60 * MS)
    judge_pair(net, ("ha5", "ha6"), 15)
