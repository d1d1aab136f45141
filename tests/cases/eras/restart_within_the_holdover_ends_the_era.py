"""Right: servers that are restarted within the holdover go on in the same era, "as wide as it had
grown", and wait for a new one only "after an outage of over 12 minutes" (docs/how-it-works.md,
docs/recovery.md; C38). The cluster waits only if neither two servers of a site nor three hosts have
kept the time (C37).
Trigger: the four servers of two sites are killed, and started again after 84% of the holdover. They
and four hosts can all still read. In each site one oscillator runs fast and one slow, at 95% of the
bound. The bound is 20 times the default, so the outage of 30 s stands for 10 minutes. In the
control all oscillators run fast."""

import sys
from time import sleep

from net import Net, raw, until, verdict
from verdicts import require_soundness

control = sys.argv[1:] == ["control"]
with Net([2, 2], hosts=2, ppm=2000, remote=False) as n:
    for server in n.core:
        n.rate(server, 1900 if control or server[1] == "1" else -1900)
    n.up()
    era = n.last["era"]
    n.kill(*n.core)
    sleep(30)
    n.start(*n.core)
    until(n.whole, 10, "the servers do not come back")
    began, refused, shown = raw(), [], None
    hosts = max(n.widths().values())
    servers = max(m["half_width_ns"] for m in n.last["members"]) / 1e6
    if max(hosts, servers) > 245:
        print("could not set the scene: the spans were too wide before the servers returned")
        sys.exit(2)
    while (t := (raw() - began) / 1e9) < (150 if refused else 30):
        if not any(n.now(h) for h in n.hosts):
            refused.append(t)
            shown = shown or n.status().get("waits")
        elif refused:
            break
        sleep(0.1)
    ended = until(lambda: n.status().get("era"), 10, "no status") != era
if shown:
    print("`status` says:", shown[0]["why"], "-", shown[0]["remedy"])
then = "the hosts read on"
if refused:
    then = f"all hosts refused from {refused[0]:.1f} to {refused[-1]:.1f} s later"
require_soundness()
verdict(
    refused or ended,
    f"servers had {servers:.0f} ms on their return and hosts {hosts:.0f}; {then};"
    f" the era {'ended' if ended else 'went on'}",
)
