"""Right: after losing every process but no machine, `recover --down-for` returns within 5 s, and
width is under 5 ms within 3 s more (C38).
Trigger: all servers and agents stop for 25 s, and one more host, which has no span yet, starts with
them. The control leaves that host out."""

import sys
import time

from restart import UNATTENDED, slewing, vouch
from world import MS, World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World() as w:
    w.one_site(S, H, "east")
    time.sleep(2)
    w.kill(*S, *H)
    stopped = time.monotonic()
    time.sleep(25)
    if "control" not in sys.argv:
        w.host("new", "east")
    w.start(*H)
    w.start(*S)

    def half_width() -> float:
        low, high = until(lambda: w.now("h1"), 5, "the host doesn't read")
        return float(high - low) / 2 / MS

    until(lambda: w.status().get("steerer"), 10, "no steerer")
    if UNATTENDED:
        wrong, how = slewing(half_width)
        verdict(wrong or disorder(w.reads)[0], how)
    vouch(w.admin, stopped)
    narrow = until(lambda: half_width() < 5, 3)
    verdict(
        disorder(w.reads)[0],
        f"the half-width of a host that kept its span is {half_width():.2f} ms",
        late=not narrow,
    )
