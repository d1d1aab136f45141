"""Right: `status` names only causes that it has evidence for (C103), and calls a floor wrong only
if a round trip has disproved it (C15). No packet here is faster than the floor, and no clock is out
of bound.
Trigger: every machine loses power, and the servers wait for a new era, which is when an operator
reads `status`. The two sites' oscillators run 99.8 ppm fast and slow, just inside the bound of 100.
In the control the hosts keep running, and hand the time back."""

import sys
from time import sleep

from net import Net, until, verdict
from verdicts import require_soundness

control = sys.argv[1:] == ["control"]
with Net([3, 3], flags=["--floor", "a,b,0.9"], rtt_ms=2, remote=False) as n:
    for node in n.core + n.hosts:
        n.rate(node, 99.8 if n.site[node] == "a" else -99.8)
    n.up()
    down = n.core + ([] if control else n.hosts)
    n.off(*down)
    n.start(*down)
    until(lambda: n.status().get("steerer"), 20, "no steerer after the power cut")
    said = []
    for _ in range(4):
        sleep(10)
        said += [w for w in n.status().get("warnings", []) if "floor" in w]
    alarms = len(n.events("alarm"))
require_soundness()
verdict(
    said,
    f"{len(said)} of 4 looks in 40 s blame the floor, with {alarms} alarms."
    f" The last says: {said[-1] if said else 'nothing'}",
)
