"""Right: the scope offset D is about the cluster's width (125 ms only once all disks went back to
`init`: guarantees.md), so a new region is soon under 5 ms (B2, C13), also in a cluster that came
from 0.2.0 (O25).
Trigger: a region (or a site) is ended under 0.2.0, less than 17 minutes before the printed upgrade.
The control keeps the region. $OLD_RELEASE is the root of a built 0.2.0."""
import os
import signal
import sys

import net
from net import Net, sleep, until, verdict

control = sys.argv[1:] == ["control"]
NEW, OLD = net.B, os.environ["OLD_RELEASE"] + "/build/bin/"
net.B = OLD
with Net([3, 3], hosts=1, flags=["--region", "r1,a"], burst=4, remote=False) as s:

    def healthy():
        until(lambda: s.cli("status", "--check", t=2).returncode == 0, 15, "no healthy cluster")

    s.up(1)
    if not control and s.admin("settings", "set", "--no-region", "r1"):
        sys.exit(2)
    sleep(5)
    healthy()

    net.B = NEW
    for n in s.core + s.hosts:
        s.kill(n, how=signal.SIGTERM)
        s.argv[n][0] = NEW + os.path.basename(s.argv[n][0])
        s.start(n)
        healthy()
        sleep(0.3)
    if s.admin("settings", "set", "--feature-level", 2):
        sys.exit(2)
    sleep(2)
    healthy()
    print("after the upgrade, the hosts' own sites:", s.widths("site"))

    if s.admin("settings", "set", "--region", "r2,b"):
        sys.exit(2)
    sleep(4)
    region = s.widths("r2")["b"]
    print(*[line for line in s.cli("status").stdout.splitlines() if "wider than" in line], sep="\n")
    verdict(
        region >= 5,
        f"half-width in a region made after the upgrade, 4 s on: {region} ms (under 5 is right)",
    )
