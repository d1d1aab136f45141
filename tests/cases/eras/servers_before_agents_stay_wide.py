"""Right: after losing every process but no machine, `recover --down-for` returns within 5 s, and
width is under 5 ms within 3 s more (C38).
Trigger: all servers and agents stop for 5 minutes, which pass here by advancing every clock alike.
The servers are started first, and the agents 6 s after there is a steerer. In the
control the agents are started first."""

import sys
import time

from restart import UNATTENDED, slewing, vouch
from world import MS, World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
STOP = 5 * 60 * 1000 * MS
with World() as w:
    w.one_site(S, H, "east")
    time.sleep(2)
    w.kill(*S, *H)
    stopped = time.monotonic()
    for name in S + H:
        w.jump(name, counters=STOP, wall=STOP)
    if "control" in sys.argv:
        w.start(*H, *S)
    else:
        w.start(*S)
        until(lambda: w.status().get("steerer"), 10, "no steerer")
        time.sleep(6)
        w.start(*H)

    def half_width() -> float:
        low, high = until(lambda: w.now("h1"), 10, "the host doesn't read")
        return float(high - low) / 2 / MS

    until(lambda: w.status().get("steerer"), 10, "no steerer")
    if UNATTENDED:
        wrong, how = slewing(half_width)
        verdict(wrong or disorder(w.reads)[0], how)
    if not until(lambda: "--down-for DURATION`" in w.admin("status").stdout, 5):
        verdict(True, "status doesn't name the command")
    vouch(w.admin, stopped, STOP / MS / 1000)
    narrow = until(lambda: half_width() < 5, 3)
    verdict(
        disorder(w.reads)[0],
        f"the half-width of a host that kept its span is {half_width():.2f} ms",
        late=not narrow,
    )
