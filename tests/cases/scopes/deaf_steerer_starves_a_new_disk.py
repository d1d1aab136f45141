"""Right: a site that is cut off stays as narrow as before while a quorum of its voters runs, and a
restarted voter counts again once it reaches a quorum of the voters that count, or all voters
(docs/own-scopes.md; C57, C7).
Trigger: a site of three hears the other sites, but they don't hear it. One of its servers returns
with an empty disk, and 8 s later another reboots. All three run and reach each other from then on.
It depends on which seeds the empty server happens to ask first, so that start is tried up to 20
times. In the control the cut is in both directions."""

import sys
from time import sleep

from net import Net, until, verdict
from verdicts import require_soundness

control = sys.argv[1:] == ["control"]
WATCH_S = 25


def has_roster():
    return net.state("c2").exists() and net.state("c2").stat().st_size > 1000


with Net([3, 3, 3], hosts=[0, 0, 1], burst=2, remote=False, drift=0.1) as net:
    net.up()
    until(lambda: net.width("hc1", "site") < 1, 20, "the site has no time at first")
    net.cut(net.insite("c"), both=control)
    until(lambda: (net.status().get("steerer") or "c")[0] != "c", 10, "no steerer outside")
    sleep(2)
    for tries in range(1, 21):
        net.off("c2")
        net.disk("c2", None)
        net.start("c2")
        if not until(has_roster, 3):
            break
    sleep(5)
    learned = bool(has_roster())
    until(lambda: net.width("hc1", "site") < 1, 3, "the site is wide before the reboot")
    net.off("c1")
    net.start("c1")
    sleep(WATCH_S)
    during = min(sleep(0.1) or net.width("hc1", "site") for _ in range(10))
    net.heal()
    sleep(4)
    after = min(sleep(0.1) or net.width("hc1", "site") for _ in range(10))
    require_soundness()
    verdict(
        net.finish()["order"],
        f"after start {tries} on an empty disk, c2 {'has' if learned else 'lacks'} the roster;"
        f" {WATCH_S} s after c1's reboot the site's scope has {during} ms; 4 s after the cut it has"
        f" {after} ms, and the cluster's {net.width('hc1')}",
        late=max(during, after) > 2,
    )
