"""Right: while a fault is in force, the limit of 5 ms still binds every host that has two steered
servers of its own site in reach (B2, C6, docs/internals/simulator.md). A site's scope depends on
the site's own network.

Trigger: in sites of three and two servers, b2 loses its route to site a, but still reaches b1 and
the hosts. Settings are the defaults. The control cuts nothing.
"""

import sys
import time

from net import Net, until, verdict

with Net([3, 2], hosts=[0, 1], rtt_ms=10, remote=False, burst=0, drift=0) as net:
    net.up()
    net.finish()
    until(lambda: net.admin("steer", "transfer", "a1") == 0, 5, "no transfer")
    until(lambda: net.width("hb1", "site") < 1, 5, "too wide from the start")
    if "control" not in sys.argv:
        net.cut(["b2"], net.insite("a"))
    seen = []
    for _ in range(10):
        time.sleep(3)
        seen.append(net.width("hb1", "site"))
    verdict(False, f"every 3 s, site b's own scope had {seen} ms", late=max(seen) >= 5)
