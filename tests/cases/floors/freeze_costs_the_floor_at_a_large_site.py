"""Right: 3 s after a host's clocks have misbehaved, it is narrow again (C7). A floor that they
seemed to disprove is back once the next exchanges show the loss (docs/configuration.md).

Trigger: hosts of a site without servers are behind a true floor, and use a site of twelve servers.
Each is frozen for 10 ms now and then, never within 2 s of being wide. The control has three.
"""

import random
import sys
import time

from net import Net, until, verdict

SERVERS = 3 if "control" in sys.argv else 12
FLOOR = ["--floor", "a,b,19"]
with Net([SERVERS, 0], [0, 32], FLOOR, rtt_ms=40, remote=False, burst=0, drift=0.3) as net:
    net.up()
    net.finish()
    until(lambda: net.widths()["b"] < 5, 10, "not narrow")
    due = dict.fromkeys(net.hosts, 0.0)
    wide: set[str] = set()
    beats = 0
    end = time.monotonic() + 25
    while (now := time.monotonic()) < end:
        for host in net.hosts:
            if 15 < net.width(host) < 50:
                beats += host not in wide
                wide.add(host)
                due[host] = now + 2
            elif now > due[host] and net.width(host) < 5:
                wide.discard(host)
                net.freeze([host], 0.01, wall_set_right=False)
                due[host] = now + 1 + random.random()
        time.sleep(0.03)
    until(lambda: beats, 0.1, "no freeze met an exchange")
    time.sleep(1)
    until(lambda: net.widths()["b"] < 5, 20)
    left = {host: net.width(host) for host in net.hosts if 15 < net.width(host) < 50}
    verdict(left, f"{beats} freezes beat the floor; still wide 20 s after the last: {left}")
