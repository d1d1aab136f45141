"""Right: while a site is away the others keep their widths (steering/policy.cc, kept_places).
Losing a far site must not widen a host that is within the limit of 5 ms (B2, C6).

Trigger: sites a and b are 18 ms apart, and c is 22 ms from a and 32 ms from b. Site c is cut off
for 40 s. Settings are the defaults. The control cuts nothing.
"""

import sys

from net import Net, verdict
from usual import UsualWidth

with Net([3, 2, 2], hosts=[1, 0, 0], remote=False, burst=0, drift=0) as net:
    for (one, other), trip_us in {("a", "b"): 18000, ("a", "c"): 22000, ("b", "c"): 32000}.items():
        net.delay[one, other] = net.delay[other, one] = trip_us // 2
    net.heal()
    net.up()
    net.finish()
    usual = UsualWidth(lambda: net.width("ha1"), apart_s=0.1)
    before = usual.settled(3.6)
    if "control" not in sys.argv:
        net.cut(net.insite("c"))
    seen = [usual.measure() for _ in range(10)]
    if late := max(seen) >= before + 0.8:
        usual.check_scene(last=len(seen), limit=before + 0.8)
    verdict(False, f"site a had {before} ms, and then every 4 s {seen}", late=late)
