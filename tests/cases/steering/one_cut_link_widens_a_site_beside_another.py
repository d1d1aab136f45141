"""Right: hosts that reach two working servers, which reach a majority, stay under 5 ms in every
scope (B2, C6, C7), on a network that allows it (C8). A cluster of one site rides this cut out.
Trigger: two sites of three servers are 16 ms of round trip apart. One link is cut, between two
followers of one site. Both still reach every other server, and all hosts. Settings are the
defaults. The control kills one of the two instead."""

import sys
import time

from net import Net, raw, verdict
from stalls import Stalls

stalls = Stalls()
with Net([3, 3], hosts=2, rtt_ms=16, remote=False, burst=0, drift=0.05) as net:
    for name in net.core:  # the wall clocks agree
        net.bend(name, lambda clock: clock.__setitem__(7, 0))
    net.up()
    net.finish()
    site = "b" if net.status()["steerer"][0] == "a" else "a"
    hosts = [host for host in net.hosts if host[1] == site]

    def narrowest() -> tuple[float, float]:
        seen = []
        for _ in range(50):
            seen += [(net.width(host), net.width(host, "site")) for host in hosts]
            time.sleep(0.02)
        return min(one[0] for one in seen), min(one[1] for one in seen)

    seen = [narrowest()]
    if max(seen[0]) > 4.6:
        print("could not set the scene: too wide from the start", seen)
        sys.exit(2)
    if "control" in sys.argv:
        net.kill(f"{site}1")
    else:
        net.cut([f"{site}1"], [f"{site}2"])
    while len(seen) < 11 and max(seen[-1]) < (99 if "whole" in sys.argv else 5.5):
        time.sleep(9)
        measured = raw()
        seen.append(narrowest())
    if late := max(seen[-1]) >= 5:
        stalls.check_scene(measured)
    verdicts = {member["name"]: member.get("verdict") for member in net.status()["members"]}
    verdict(
        False,
        f"every 10 s, the site's narrowest read had (cluster, site) {seen} ms; {verdicts}",
        late=late,
    )
