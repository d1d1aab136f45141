"""C69, C1, B1: two sites whose servers freeze together give no wrong span, unless a host's wall
clock steps just then. A late or repeated packet changes nothing.

One host's wall clock is stepped by 1 ms, while its packets are 3 s late. 2.8 s later all servers
are frozen for 0.3 s, and their wall clocks are set right. No host is frozen. In the control, that
host's packets are not late."""

import sys
from time import sleep

from net import MS, Net, verdict

with Net([3, 3], hosts=3, burst=5) as n:
    n.up()
    if "control" not in sys.argv:
        n.link(["ha1"], n.core, 0, 3_000_000, both=False)
    n.jump("ha1", wall=MS)
    sleep(1)
    n.heal()
    sleep(1.8)
    n.freeze(n.core, 0.3)
    sleep(5)
    counts = n.finish()
    verdict(
        counts["order"],
        f"{counts['order']} reads were out of order, by up to {counts['max_order_ms']} ms. "
        f"{sum(n.doubts(h) > 0 for h in n.hosts)} hosts report a jump that they never had",
    )
