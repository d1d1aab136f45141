"""Right: reads are in order (B1, C1) after the runbook's "Every server's disk is lost" (C44): the
newest backups are put back, and the hosts left running. Trigger: three hosts are cut off, a backup
is taken, and the cluster steers on for 35 s, leaning toward wall clocks that are 20 ms behind. All
servers are restored, and the cut has moved: they reach those three, and not the fourth host.
The control reboots them on their own disks."""
from time import sleep

from copies import start_beside_and_judge
from net import MS, Net, sys

with Net([3], hosts=4, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.cut(["ha2", "ha3", "ha4"])
    backups = {name: w.state(name).read_bytes() for name in w.servers}
    for name in w.servers:
        w.jump(name, wall=-20 * MS)
    sleep(35)
    w.off(*w.servers)
    if "control" not in sys.argv:
        for name in w.servers:
            w.disk(name, backups[name])
    start_beside_and_judge(w, ["ha2", "ha3", "ha4"])
