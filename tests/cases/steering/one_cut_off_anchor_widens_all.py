"""Right: hosts stay under 5 ms while a majority runs and connects (B2, C6), and one server's bad
links widen no other (C17). While a fault is in force, the limit still binds every host that has two
steered servers of its own site in reach (docs/internals/simulator.md).

Trigger: in sites of three, three and two servers, c2 loses its route to the other sites, but still
reaches c1. Settings are the defaults. In the control c2 is cut off from c1 too.
"""

import sys
import time

from net import Net, until, verdict

with Net([3, 3, 2], hosts=[1, 1, 0], rtt_ms=10, remote=False, burst=0, drift=0) as net:
    net.up()
    net.finish()
    until(lambda: net.admin("steer", "transfer", "a1") == 0, 5, "no transfer")
    until(lambda: net.width("ha1") < 3.5, 5, "too wide from the start")
    others = net.insite("a") + net.insite("b")
    net.cut(["c2"], [*others, "c1"] if "control" in sys.argv else others)
    seen = []
    for _ in range(4):
        time.sleep(8)
        seen.append(min(net.widths().values()))
    verdict(
        False, f"every 8 s, the narrowest host of sites a and b had {seen} ms", late=seen[-1] >= 5
    )
