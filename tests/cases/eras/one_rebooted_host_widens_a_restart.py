"""Right: after losing every process but no server's machine, width returns as before (C38), and is
under 5 ms within 3 s (C7), if hosts that kept the time are heard (docs/internals/membership.md).

Trigger: all servers and agents are stopped for 25 s, and are started together. One host of four has
rebooted meanwhile. In the control none has.
"""

import sys
import time

from net import Net, until, verdict

with Net([3], hosts=4, remote=False, burst=0, drift=0.3, direct=True) as net:
    net.up()
    net.finish()
    net.kill(*net.core, *net.hosts)
    if "control" not in sys.argv:
        net.off("ha4")
        (net.M / "ha4.page").unlink()
        net.handles.clear()
    time.sleep(25)
    net.start(*net.core, *net.hosts)
    narrow = until(lambda: net.widths()["a"] < 5, 12)
    verdict(not narrow, f"after the restart, the hosts' half-width ends at {net.widths()['a']} ms")
