"""Right: a cluster of 0.6.0 at level 4 is upgraded one node at a time, no read is refused, and each
scope goes on under the cluster's era (O25).
Trigger: both sites have begun eras of their own, and one server is dead. One host in each site
keeps the agent of 0.6.0 until after the rise. In the control all scopes have the cluster's era."""

import sys
from time import sleep

import net
import upgrading
from upgrading import THIS, cluster_of, give_own_era, roll

FLAGS = ["--feature-level=4", "--region=r1,a,b"]

with cluster_of("0.6.0", 5, 3, hosts=2, flags=FLAGS, rtt_ms=8) as w:
    w.up(1)
    w.finish()
    for site in "" if "control" in sys.argv else "ab":
        give_own_era(w, site)
    net.until(lambda: all(w.now(h, "r1") and w.now(h) for h in w.hosts), 30, "a host has no time")
    w.record()
    net.B = THIS
    w.off("a3")
    roll(w, ["ha1", "hb1", "a1", "b1", "a2", "b2", "b3", "a4", "a5"])
    sleep(5)
    widest = max(w.width(host, "site") for host in ("ha1", "hb1"))  # old agents get base spans
    roll(w, ["a3", "ha2", "hb2"])
    if widest > 2.5:
        net.verdict(False, f"5 s after the last server, a host has {widest} ms", late=True)
    upgrading.judge(w)
