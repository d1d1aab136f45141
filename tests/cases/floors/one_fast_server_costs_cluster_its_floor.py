"""Right: one server in each site is outvoted however its clocks run (C20), a slow server widens no
other (C17), and 3 s after the last fault every read is within the limit (C7).

Trigger: two sites are 40 ms apart, behind a true floor. One anchor of a site of four runs 0.5% fast
for two seconds, during which its process is paused. Two seconds later it is shut down. In the
control it is only paused and shut down.
"""

import signal
import sys
import time

from net import Net, until, verdict

FLOOR = ["--floor", "a,b,19"]
with Net([3, 4], hosts=1, rtt_ms=40, flags=FLOOR, remote=False, burst=0, drift=0.3) as net:
    net.up()
    net.finish()
    until(lambda: max(net.widths().values()) < 2, 10, "not narrow")
    until(lambda: net.status().get("steerer"), 10, "no status")
    liar = next(
        member["name"]
        for member in net.last["members"]
        if member["name"][0] == "b" and member.get("anchor") and member["state"] == "following"
    )
    if "control" not in sys.argv:
        net.rate(liar, 5000)
    time.sleep(0.05)
    net.sig(signal.SIGSTOP, liar)
    time.sleep(2)
    net.sig(signal.SIGCONT, liar)
    time.sleep(0.1)
    net.rate(liar, 0)
    time.sleep(2)
    net.kill(liar)
    time.sleep(18)
    narrow = until(lambda: max(net.widths().values()) < 5, 15)
    verdict(
        False,
        f"long after the fault, the hosts' half-widths are {net.widths()} ms",
        late=not narrow,
    )
