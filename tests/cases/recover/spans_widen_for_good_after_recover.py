"""Right: after `recover` with under half of the servers, spans stay as wide as they had grown, and
then narrow (C38, C43). A step of one server's wall clock costs only its own service (C26).

Trigger: a site with five of the nine servers is lost. Meanwhile NTP steps b1's wall
clock forward by an hour, and the operator runs `recover`. The control has no step.
"""

import sys
import time

import net

with net.Net([2, 2, 5], hosts=[3, 0, 0], remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.off("c1", "c2", "c3", "c4", "c5")
    time.sleep(1)
    if "control" not in sys.argv:
        w.jump("b1", wall=3600 * 10**9)
    time.sleep(2)
    net.until(lambda: w.admin("recover", "--yes", t=20) == 0, 25, "no recovery")
    net.until(w.whole, 10, "not whole")
    time.sleep(3)
    first = w.widths()["a"]
    time.sleep(45)
    last = w.widths()["a"]
    net.verdict(
        False,
        f"hosts were at {first} ms after the recovery, and {last} ms 45 s later",
        late=last > first,
    )
