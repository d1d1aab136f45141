"""Right: no read is refused during an upgrade, and a healthy host is narrow in every scope (O25,
C7).
Trigger: the last server of 0.6.0 answers, but its links lose three packets in four, so that it
can't steer. In the control it is stopped."""

import sys

import net
from upgrading import THIS, cluster_of, judge, roll

# At this limit, a scope that nobody steers refuses reads after 29 s.
with cluster_of("0.6.0", 3, 3, 1, hosts=[1, 1, 0], unmask=False, refuse_ms=10) as w:
    w.up(1)
    net.B = THIS
    roll(w, w.hosts + w.servers[:-1])
    if "control" in sys.argv:
        w.kill("c1")
    w.link(["c1"], w.servers[:-1], 2, 750)
    judge(w)
