"""Right: a new region on kept disks starts with no operator, also on disks of 0.7.0.
Trigger: after a power cut, while servers of 0.7.0 wait for an era, the operator makes a region.
The servers are then upgraded one at a time. In the control the region is made after the upgrade."""

import os
import sys
import time

from net import Net, until
from new_scope import await_era, judge

control = sys.argv[1:] == ["control"]

with Net([3, 2], hosts=[1, 1], ppm=1000, refuse_ms=40, burst=2, remote=False, drift=0.1) as net:

    def make_region() -> None:
        making = ("settings", "set", "--region", "east,a,b")
        until(lambda: net.cli(*making, t=15).returncode == 0, 30, "the region was not made")
        time.sleep(2)

    new = net.argv["a1"][0]
    for server in net.core:
        net.argv[server][0] = os.environ["RELEASE_0_7_0"] + "/build/bin/spanclock-server"
    net.up()
    era = until(lambda: net.status().get("era"), 10, "no era")
    net.off(*net.core, *net.hosts)
    net.start(*net.core, *net.hosts)
    if not control:
        make_region()
    for server in net.core:
        net.kill(server)
        net.argv[server][0] = new
        net.start(server)
        time.sleep(2)
    if control:
        make_region()
    await_era(net, era)
    judge(net, "ha1", "region", "east")
