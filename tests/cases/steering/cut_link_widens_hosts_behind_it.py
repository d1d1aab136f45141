"""Right: while a fault is in force, the limit of 5 ms still binds every host that has two steered
servers of its own site in reach (B2, C6, docs/internals/simulator.md).

Trigger: in one site of three, a2 is cut off from a3 and from the host, as when two racks lose the
link between them. All three still reach a1. In the control a2 is cut off from a1 too.
"""

import sys
import time

from net import Net, until, verdict

with Net([3], hosts=1, remote=False, burst=0, drift=0) as net:
    net.up()
    net.finish()
    until(lambda: net.admin("steer", "transfer", "a1") == 0, 5, "no transfer")
    until(lambda: net.width("ha1") < 1, 5, "too wide from the start")
    net.cut(["a2"], ["a3", "ha1", *(["a1"] if "control" in sys.argv else [])])
    seen = []
    for _ in range(10):
        time.sleep(3)
        seen.append(net.width("ha1"))
    verdict(False, f"every 3 s, the host had {seen} ms", late=max(seen) >= 5)
