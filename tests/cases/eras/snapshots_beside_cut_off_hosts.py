"""Right: reads are in order (B1, C1) after all servers' volumes go back to snapshots.
Trigger: as in restore_beside_cut_off_hosts, but the very files of 35 s ago come back, and not
copies of them. The control reboots the servers on their newest files."""
from time import sleep

from copies import start_beside_and_judge
from net import MS, Net, sys

with Net([3], hosts=4, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.cut(["ha2", "ha3", "ha4"])
    for name in w.servers:
        (w.D / f"{name}.snapshot").hardlink_to(w.state(name))
        w.jump(name, wall=-20 * MS)
    sleep(35)
    w.off(*w.servers)
    if "control" not in sys.argv:
        for name in w.servers:
            (w.D / f"{name}.snapshot").replace(w.state(name))
    start_beside_and_judge(w, ["ha2", "ha3", "ha4"])
