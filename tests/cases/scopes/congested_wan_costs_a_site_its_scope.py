"""Right: a site's scope depends on the site's own network, and stays under 5 ms while a majority
runs and connects (B2, C6).

Trigger: the round trip from site c to the two other sites rises from 10 to 30 ms. Nothing is lost
or cut, and settings are the defaults. In the control it stays as it was.
"""

import sys
import time

from net import Net, until, verdict

with Net([3, 3, 3], hosts=[0, 0, 1], rtt_ms=10, remote=False, burst=0, drift=0) as net:
    net.up()
    net.finish()
    until(lambda: net.admin("steer", "transfer", "a1") == 0, 5, "no transfer")
    until(lambda: net.width("hc1", "site") < 1, 5, "too wide from the start")
    if "control" not in sys.argv:
        net.link(net.insite("c"), net.insite("a") + net.insite("b"), 0, 15000)
    seen = []
    for _ in range(10):
        time.sleep(3)
        seen.append(net.width("hc1", "site"))
    verdict(False, f"every 3 s, site c's own scope had {seen} ms", late=max(seen) >= 5)
