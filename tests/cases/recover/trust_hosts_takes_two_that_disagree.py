"""Right: `recover --trust-hosts` is refused if the only two hosts with the time disagree (O12).

Trigger: all servers reboot, and meanwhile one of the two hosts is frozen for 300 ms, which is
hundreds of times its width. In the control it is frozen for 800 ms.
"""

import sys
import time

import net

lost = 0.8 if "control" in sys.argv else 0.3

with net.Net([3], hosts=2, remote=False, burst=0, direct=True) as w:
    w.up()
    w.finish()
    w.off(*w.core)
    w.freeze(["ha2"], lost, wall_set_right=False)
    w.start(*w.core)
    net.until(lambda: "--trust-hosts" in str(w.status().get("waits")), 20, "no call for it")
    code = w.admin("recover", "--trust-hosts", "--yes", t=20)
    if code not in (0, 1):
        sys.exit(2)
    time.sleep(5)
    first, second = w.now("ha1"), w.now("ha2")
    gap = (first[0] - second[1]) / net.MS if first and second else 0
    net.verdict(
        code == 0,
        f"recover exited {code}; 5 s later the hosts are {gap:.0f} ms out of order, "
        f"and the frozen one has {w.doubts('ha2')} doubtful windows",
    )
