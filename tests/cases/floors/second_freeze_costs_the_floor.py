"""Right: 3 s after a host's clocks have misbehaved, it is narrow again (C7). A floor that they
seemed to disprove is tried again after a fault of that node's clocks (docs/guarantees.md).

Trigger: a host in a site without servers, behind a true floor, is frozen for a few milliseconds
during an exchange, for the second time since its agent started. The control stops at the first.
"""

import random
import sys
import time

import net

FLOOR = ["--floor", "a,b,19"]


def freeze_in_an_exchange(w):
    w.freeze(["hb1"], 0.01, wall_set_right=False)
    time.sleep(0.1 + random.random() / 5)
    return w.width("hb1") > 15


with net.Net([3, 0], hosts=[0, 1], rtt_ms=40, flags=FLOOR, remote=False, burst=0, drift=0) as w:
    w.up()
    w.finish()
    took = []
    for _ in range(1 if "control" in sys.argv else 2):
        time.sleep(5)
        net.until(lambda: w.width("hb1") < 5, 5, "not narrow")
        net.until(lambda: freeze_in_an_exchange(w), 20, "no freeze met an exchange")
        began = time.monotonic()
        net.until(lambda: w.width("hb1") < 5, 20)
        took.append(round(time.monotonic() - began, 1))
    net.verdict(False, f"after each freeze the host was at 20 ms for {took} s", late=took[-1] > 10)
