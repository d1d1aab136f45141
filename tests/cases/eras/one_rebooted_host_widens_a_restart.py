"""Right: after losing every process but no machine, `recover --down-for` returns within 5 s, and
width is under 5 ms within 3 s more (C38).
Trigger: all servers and agents are stopped for 25 s, and are started together. One host of four has
rebooted meanwhile. In the control none has.
"""

import sys
import time

from net import Net, until, verdict
from restart import UNATTENDED, slewing, vouch

with Net([3], hosts=4, remote=False, burst=0, drift=0.3, direct=True) as net:
    net.up()
    net.kill(*net.core, *net.hosts)
    stopped = time.monotonic()
    if "control" not in sys.argv:
        net.off("ha4")
        (net.M / "ha4.page").unlink()
        net.handles.clear()
    time.sleep(25)
    net.start(*net.core, *net.hosts)
    until(lambda: net.status().get("steerer"), 10)
    if UNATTENDED:
        wrong, how = slewing(lambda: net.widths()["a"])
        verdict(wrong or net.finish()["order"], how)
    vouch(lambda *words: net.cli(*words, t=5), stopped)
    narrow = until(lambda: net.widths()["a"] < 5, 3)
    verdict(
        net.finish()["order"],
        f"after the restart, the hosts' half-width ends at {net.widths()['a']} ms",
        late=not narrow,
    )
