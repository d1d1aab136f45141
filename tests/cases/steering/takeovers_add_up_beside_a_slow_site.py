"""Right: 3 s after a steerer's crash hosts are under 5 ms, and any excess falls (B2, C7, C38).
A site whose local round trips are 3 ms longer than another's widens no other (C17).

Trigger: every server is up, one of three sites has a slow LAN, and the steerer crashes and restarts
again and again. Settings are the defaults. The oscillators of the two other sites are 95 ppm fast
and 95 ppm slow, within their bound. The control restarts followers instead.
"""

import sys
import time

from net import Net, until, verdict
from usual import UsualWidth

CRASHES = 40
with Net([3, 3, 3], hosts=[1, 1, 0], rtt_ms=16, remote=False, burst=0, drift=0) as net:
    for name in net.core:
        net.rate(name, {"a": 95, "b": -95, "c": 0}[name[0]])
    net.delay["c", "c"] = 2000
    net.heal()
    net.up()
    net.finish()
    time.sleep(3)
    usual = UsualWidth(lambda: max(net.widths().values()), apart_s=0.05)
    before = usual.settled(4.9)
    for _ in range(CRASHES):
        steerer = until(lambda: net.status().get("steerer"), 10, "no steerer")
        victim = next(n for n in net.core if (n == steerer) != ("control" in sys.argv))
        net.kill(victim)
        time.sleep(0.5)
        net.start(victim)
        time.sleep(0.4)
    time.sleep(3)
    soon = usual.measure()
    time.sleep(10)
    later = usual.measure()
    if late := later > before + 0.4:
        usual.check_scene(last=1, limit=before + 0.4)
    verdict(
        False,
        f"hosts had {before} ms before the crashes, {soon} ms 3 s after, and {later} ms 15 s after",
        late=late,
    )
