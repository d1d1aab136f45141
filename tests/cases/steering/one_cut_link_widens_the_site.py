"""Right: hosts stay under 5 ms while a majority runs and connects, and two servers of a site have
the time (B2, C6). A cut link is ridden out (C30).

Trigger: one site has three servers, and the link between the two followers is cut. Both still
reach the steerer and the hosts. Settings are the defaults. The control kills one of the two.
"""

import sys
import time

from net import Net, verdict

with Net([3], hosts=3, remote=False, burst=0) as net:
    net.up()
    net.finish()
    steerer = net.status()["steerer"]
    one, other = (name for name in net.core if name != steerer)
    if "control" in sys.argv:
        net.kill(one)
    else:
        net.cut([one], [other])
    seen: list[float] = []
    while len(seen) < 7 and max(seen, default=0) < 6:
        time.sleep(8)
        seen.append(min(net.width(host) for host in net.hosts))
    verdict(False, f"every 8 s, the narrowest host had {seen} ms", late=seen[-1] >= 5)
