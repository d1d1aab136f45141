"""Right: reads are in order (B1, C1) after going back to the original servers, untouched, though
they are rebooted first, and hosts reach them at once. No snapshot and no backup is put back.
Trigger: three hosts are cut off, the servers are stopped, and copies steer for 35 s, leaning toward
wall clocks that are 20 ms behind. The originals then hear those three hosts, and not the others.
In the control the copies are rebooted instead."""

import shutil
import sys
from time import sleep

from copies import start_beside_and_judge
from net import MS, Net, until

with Net([3], hosts=6, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.cut(["ha2", "ha3", "ha4"])
    sleep(1)
    w.off(*w.servers)
    folders = [w.state(name).parent for name in w.servers]
    for folder in folders:
        shutil.copytree(folder.rename(folder.with_name("original")), folder)
    w.start(*w.servers)
    until(w.whole, 15, "the copies make no frames")
    for name in w.servers:
        w.jump(name, wall=-20 * MS)
    sleep(35)
    w.off(*w.servers)
    if "control" not in sys.argv:
        for folder in folders:
            shutil.rmtree(folder)
            folder.with_name("original").rename(folder)
    start_beside_and_judge(w, ["ha2", "ha3", "ha4"])
