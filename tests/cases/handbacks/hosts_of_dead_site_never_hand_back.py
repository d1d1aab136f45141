"""Right: after all servers reboot, seven eighths of them go on, and three hosts that kept the time
give it back (C37, C39, C40).

Trigger: all 16 servers lose power, and the two in the hosts' own site don't return. In the control
they do.
"""

import sys
import time

import net

with net.Net([2, 14], hosts=[4, 0], remote=False, burst=0, drift=0.3, direct=True) as w:
    w.up()
    w.finish()
    w.off(*w.core)
    time.sleep(1)
    w.start(*(w.core if "control" in sys.argv else w.core[2:]))
    net.until(lambda: w.status().get("steerer"), 15, "no steerer")
    time.sleep(25)
    waits = [wait["why"] for wait in w.status().get("waits", [])]
    net.verdict(
        waits, f"the hosts are at {w.widths()['a']} ms; the cluster waits for {waits or 'nothing'}"
    )
