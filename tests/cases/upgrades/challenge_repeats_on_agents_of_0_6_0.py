"""Right: this release runs beside 0.6.0 (O25), and a challenge costs a sound host one window (C99).

Trigger: the servers are upgraded, and the agents are not. All servers reboot, and four of the
site's seven hosts are frozen for 10 ms meanwhile. In the control the agents are upgraded too.
"""

import os
import sys
import time

from net import Net, verdict

OLD_AGENT = os.path.abspath(os.environ["LAST_RELEASE"]) + "/build/bin/spanclock-agent"

with Net([3, 0], hosts=[7, 7], rtt_ms=60, remote=False, burst=0, drift=0.3) as net:
    for host in [] if "control" in sys.argv else net.hosts:
        net.argv[host][0] = OLD_AGENT
    net.up()
    net.finish()
    net.off(*net.core)
    time.sleep(0.5)
    net.freeze(net.hosts[:4], 0.01, wall_set_right=False)
    net.start(*net.core)
    time.sleep(12)
    windows = [net.doubts(host) for host in net.hosts[4:7]]
    verdict(max(windows) > 4, f"the three sound hosts report {windows} jumps")
