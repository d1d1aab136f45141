"""Right: after losing every process but no machine, width returns as before (C38), and is under
5 ms within 3 s, since three hosts kept the time (C6).
Trigger: all servers and agents stop for 25 s, and one more host, which has no span yet, starts with
them. The control leaves that host out."""

import sys
import time

from world import MS, World, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    for name in H:
        w.host(name, "east")
    w.healthy()
    time.sleep(2)
    w.kill(*S, *H)
    time.sleep(25)
    if sys.argv[1:] != ["control"]:
        w.host("new", "east")
    w.start(*H)
    w.start(*S)

    def half_width() -> float:
        low, high = until(lambda: w.now("h1"), 5, "the host doesn't read")
        return float(high - low) / 2 / MS

    narrow = until(lambda: half_width() < 5, 15)
    verdict(not narrow, f"the half-width of a host that kept its span is {half_width():.2f} ms")
