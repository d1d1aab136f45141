"""Right: a host of a site without servers uses the nearest servers (C22), and is under 5 ms within
3 s where some site allows that (C7).

Trigger: a host is 20 ms each way from site a, behind a floor of 19.5 ms, and 3 ms from site b. The
way back from a falls to 2 ms, so the host drops the floor and is 11 ms wide there. In the control
the way out falls instead.
"""

import sys
import time

from net import Net, until, verdict

FLOOR = ["--floor", "a,c,19.5"]
with Net([3, 3, 0], hosts=[0, 0, 1], rtt_ms=1, flags=FLOOR, remote=False, burst=0, drift=0) as net:
    net.delay["a", "c"] = net.delay["c", "a"] = 20000
    net.delay["b", "c"] = net.delay["c", "b"] = 3000
    net.heal()
    net.cut(["hc1"], net.insite("b"))  # so that it begins with site a
    net.up()
    net.finish()
    net.heal()
    time.sleep(2)
    until(lambda: net.width("hc1") < 2.5, 10, "the host does not use site a and its floor")
    ends = (["hc1"], net.insite("a")) if "control" in sys.argv else (net.insite("a"), ["hc1"])
    net.link(ends[0], ends[1], 0, 2000, both=False)
    until(lambda: 5 < net.width("hc1") < 50, 10)
    began = time.monotonic()
    narrow = until(lambda: net.width("hc1") < 5, 30)
    verdict(
        False,
        (
            f"{time.monotonic() - began:.1f} s after the disproof, the half-width is"
            f" {net.width('hc1')} ms"
        ),
        late=not narrow,
    )
