"""Right: hosts are under 5 ms while a majority runs and connects, and 3 s after a fault has ended
(B2, C6, C7). Two sites a round trip R apart each get R/4 (C10), and any excess falls (C38).

Trigger: the links between three sites are congested for 35 s. Near the end, site c's servers go
down, and stay down. Settings are the defaults. In the control they go down 3 s after the end.
"""

import statistics
import sys
import time

from net import Net, verdict


def usual_width(net: Net) -> float:
    seen = []
    for _ in range(20):
        seen.append(max(net.widths().values()))
        time.sleep(0.05)
    return round(statistics.median(seen), 2)


with Net([3, 3, 3], hosts=[1, 1, 0], rtt_ms=10, remote=False, burst=0, drift=0) as net:
    net.up()
    net.finish()
    before = usual_width(net)
    for site in "abc":
        net.link(net.insite(site), None, 0, 15000)
    time.sleep(33)
    during = usual_width(net)
    if "control" not in sys.argv:
        net.kill("c1", "c2", "c3")
    time.sleep(1)
    net.heal()
    time.sleep(3)
    net.kill("c1", "c2", "c3")
    if before >= 5 or during < 5:
        print(f"could not set the scene: {before} ms before the congestion, and {during} in it")
        sys.exit(2)
    soon = usual_width(net)
    time.sleep(12)
    later = usual_width(net)
    verdict(
        False,
        (
            f"hosts had {before} ms before the congestion, {during} in it, {soon} 3 s after it, and"
            f" {later} 16 s after it"
        ),
        late=later >= 5,
    )
