"""Right: 3 s after a host's clocks have misbehaved, it is narrow again (C7).

Trigger: a host in a site without servers is behind a true floor. Its clocks jump back by 10 ms
during an exchange, and forward again 50 ms later, as when a hypervisor makes up for lost time. In
the control they only jump back.
"""

import random
import sys
import time

from net import MS, Net, until, verdict


def jump_in_an_exchange(w: Net) -> bool:
    w.jump("hb1", -10 * MS, -10 * MS, -10 * MS)
    time.sleep(0.05)
    if "control" not in sys.argv:
        w.jump("hb1", 10 * MS, 10 * MS, 10 * MS)
    if until(lambda: 15 < w.width("hb1") < 50, 0.5):
        return True
    time.sleep(0.5 + random.random() / 5)
    return False


FLOOR = ["--floor", "a,b,19"]
with Net([3, 0], hosts=[0, 1], rtt_ms=40, flags=FLOOR, remote=False, burst=0, drift=0) as net:
    net.up()
    net.finish()
    until(lambda: net.width("hb1") < 5, 10, "not narrow")
    until(lambda: jump_in_an_exchange(net), 25, "no jump met an exchange")
    time.sleep(3)
    narrow = until(lambda: net.width("hb1") < 5, 15)
    verdict(False, f"after the jump, the half-width ends at {net.width('hb1')} ms", late=not narrow)
