"""Right: a site's own scope has a width that comes from its own geography alone (C13), and stays
under 5 ms while nothing fails (B2, C7). Only a new site or region may start wider.
Trigger: a site on another continent, 80 ms of round trip away, gets its servers by `member add`.
There is no fault. In the control the new site is 2 ms away."""

import sys
import time

from net import Net, until, verdict

NEW = {"x1": "b", "x2": "b"}
rtt_ms = 2 if "control" in sys.argv else 80
with Net([3, 0], hosts=[2, 0], spares=NEW, rtt_ms=rtt_ms, remote=False, burst=0, drift=0.3) as net:
    net.up()
    net.finish()

    def narrowest() -> float:
        seen = []
        for _ in range(50):
            seen += [net.width(host, "site") for host in net.hosts]
            time.sleep(0.02)
        return min(seen)

    seen = [narrowest()]
    for name in NEW:
        net.start(name)
        until(lambda: net.member("add", name) == 0, 20, f"{name} isn't added")
    whole = "whole" in sys.argv
    while len(seen) < (30 if whole else 8) and (whole or seen[-1] < 6):
        time.sleep(4)
        seen.append(narrowest())
    verdict(
        False,
        f"every 5 s, the old site's narrowest read in its scope had {seen} ms",
        late=max(seen) >= 5,
    )
