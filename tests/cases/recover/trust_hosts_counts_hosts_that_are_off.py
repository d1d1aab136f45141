"""Right: `recover --trust-hosts` takes the time of the hosts that can still read (O12).

Trigger: all servers reboot, and meanwhile two of three hosts are frozen for 800 ms. The servers
hear all three, and then the operator switches those two off, so the word is true. In the control
they are off before the servers start.
"""

import sys
import time

import net

FROZEN = ["ha2", "ha3"]

with net.Net([3], hosts=3, remote=False, burst=0, direct=True) as w:
    w.up()
    w.finish()
    w.off(*w.core)
    w.freeze(FROZEN, 0.8, wall_set_right=False)
    if "control" in sys.argv:
        w.off(*FROZEN)
    w.start(*w.core)
    net.until(lambda: "--trust-hosts" in str(w.status().get("waits")), 20, "no call for it")
    if "control" not in sys.argv:
        time.sleep(2)
        w.off(*FROZEN)
    time.sleep(4)  # until the servers no longer compare them
    if w.admin("recover", "--trust-hosts", "--yes", t=20) != 0:
        sys.exit(2)
    time.sleep(3)
    doubts = w.doubts("ha1")
    net.verdict(doubts > 0, f"the servers made the sound host doubt its clocks {doubts} times")
