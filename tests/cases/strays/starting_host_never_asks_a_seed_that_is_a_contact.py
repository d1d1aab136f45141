"""Right: a host that starts hears any seed that could expose a stray before it takes time
(docs/internals/hosts.md), so it is in order with the cluster's hosts (B1).
Trigger: site a's servers are stopped, and `recover` at site b removes them. They start again as
they were, and can't reach b's servers. 50 s later three hosts start in a. Their seeds name b's
servers, which they can reach. All settings are the defaults. In the control b has three servers and
not two, so that one of them is no contact in the strays' directory."""

import sys
from time import monotonic, sleep

from net import MS, Net, until, verdict

NEW, SOUND = ["ha1", "ha2", "ha3"], "hb1"
with Net([4, 3 if "control" in sys.argv else 2], hosts=[3, 1], remote=False, burst=0) as w:
    strays, cluster = w.core[:4], w.core[4:]
    w.up()
    w.finish()
    w.off(*NEW)
    w.kill(*strays)
    until(lambda: w.admin("recover", "--yes", t=15) == 0, 40, "b is not recovered")
    for name in cluster:  # so the two sides steer apart
        w.jump(name, wall=-500 * MS)
    w.cut(strays, [*cluster, SOUND, "admin"])
    w.start(*strays)
    sleep(50)
    w.start(*NEW)
    worst, wrong, pairs = 0, set(), 0
    began = last = monotonic()
    while monotonic() < began + 70:
        for host in NEW:
            for first, second in ((w.now(host), w.now(SOUND)), (w.now(SOUND), w.now(host))):
                pairs += bool(first and second)
                if first and second and first[0] > second[1]:
                    wrong.add(host)
                    worst, last = max(worst, first[0] - second[1]), monotonic()
        sleep(0.02)
    verdict(wrong, f"in {pairs} pairs, {len(wrong)} of {len(NEW)} new hosts are out of order,"
            f" by up to {worst / MS:.1f} ms, and for {last - began:.0f} s")
