"""C69, C1, B1: two sites whose servers freeze together give no wrong span, unless a host's wall
clock steps just then. A pause changes nothing.

One agent is paused, with its machine's clocks running, and its wall clock is stepped by 1 ms. 5 s
later all servers are frozen for 0.3 s, and their wall clocks are set right. The agent wakes with
them. In the control it wakes a second earlier."""
import signal
import sys
from time import sleep

from net import MS, Net, verdict

with Net([3, 3], hosts=3, burst=5) as n:
    n.up()
    n.sig(signal.SIGSTOP, "ha1")
    n.jump("ha1", wall=MS)
    sleep(4.3)
    if "control" in sys.argv:
        n.sig(signal.SIGCONT, "ha1")
    sleep(0.7)
    n.freeze(n.core, 0.3, then=lambda: n.sig(signal.SIGCONT, "ha1"))
    sleep(5)
    counts = n.finish()
    verdict(
        counts["order"],
        f"{counts['order']} reads were out of order, by up to {counts['max_order_ms']} ms",
    )
