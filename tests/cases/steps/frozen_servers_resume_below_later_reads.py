"""Right: a true `recover --down-for` keeps stamps in order, also after one site's freeze that ends
with its wall clocks set right (B1, C76).
Trigger: site a's servers are stopped, and the others steer for 14 s more. Those then lose power,
and the hosts read on until they are too wide, and reboot. Meanwhile a's machines are frozen for
32 s, and their wall clocks are set right. 36 s after the last frame all servers start, and the
operator says `--down-for 35s`. refuse_ms is 6, so a span lives for 24 s and not 17 minutes. In
the control nothing freezes, and a's wall clocks only step by 1 ms."""

import sys
from time import sleep

from net import MS, Net, until, verdict

with Net([2, 2, 2], hosts=[0, 1, 1], refuse_ms=6, direct=True, drift=0, burst=3, remote=False) as w:
    A, others = w.core[:2], w.core[2:]
    w.up()
    w.kill(*A)
    sleep(14)
    until(lambda: w.now("hb1"), 3, "the other sites don't go on")
    w.off(*others)
    sleep(36)
    w.off(*w.hosts)
    for n in A:
        if "control" in sys.argv:
            w.jump(n, wall=MS)
        else:
            w.jump(n, counter=-32_000 * MS, witness=-32_000 * MS)
    w.start(*w.core, *w.hosts)
    until(lambda: w.status().get("steerer"), 15, "no steerer")
    code = w.admin("recover", "--yes", "--down-for", "35s", t=8)
    sleep(3)
    seen = w.finish()
    verdict(
        seen["order"],
        (
            f"recover exits {code}; {seen['order']} of {seen['reads']} reads lie below earlier"
            f" ones, by up to {seen['max_order_ms'] / 1000:.1f} s"
        ),
    )
