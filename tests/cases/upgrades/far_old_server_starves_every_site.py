"""Right: servers are upgraded one at a time, in any order, and no read is refused (O25). A healthy
host is under 5 ms in every scope (C7), and a tie-breaker's distance doesn't matter (C79).
Trigger: two sites of three servers, and a tie-breaker 280 ms of round trip away, which is the last
server to be upgraded. Nothing fails. In the control it is upgraded first, and a near server is
last.
With the argument `loss`, the tie-breaker is near, and its links lose three packets in four."""

import os
import signal
import sys
from time import sleep

import net
from net import Net, until, verdict

NEW = net.B
net.B = os.path.abspath(os.environ.get("LAST_RELEASE", "build-ci/0.6.0")) + "/build/bin/"
LOSS = "loss" in sys.argv

# The low limit makes an outage show in 29 s, and not in 12 minutes.
with Net((3, 3, 1), hosts=[1, 1, 0], burst=5, remote=False, unmask=False, refuse_ms=10) as w:
    for site in "" if LOSS else "ab":
        w.delay[site, "c"] = w.delay["c", site] = 140_000
    w.heal()
    w.up(1)
    net.B = NEW
    order = w.hosts + w.servers
    if "control" in sys.argv:
        order = w.hosts + w.servers[::-1]
    for name in order[:-1]:
        w.kill(name, how=signal.SIGTERM)
        w.argv[name][0] = NEW + os.path.basename(w.argv[name][0])
        w.start(name)
        until(w.whole, 5)
    if LOSS:
        w.link(["c1"], w.servers[:-1], 2, 750)
    before = len(w.events("elected"))
    refused = set()
    for _ in range(45):
        sleep(1)
        refused |= {host for host in w.hosts if not w.now(host, "site")}
    takeovers = len(w.events("elected")) - before
    print("half-widths in ms: cluster", w.widths(), "site", w.widths("site"))
    verdict(
        refused or takeovers > 20,
        f"{takeovers} takeovers in 45 s; {len(refused)} of 2 hosts refuse their site's scope",
    )
