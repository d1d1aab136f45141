"""Right: rebooted servers take their time from the hosts of two keys, whatever those of one other
key say (C40).
Trigger: 40 hosts that share a key jump 2 s ahead while the servers reboot. To the servers that is
the same as one machine with that key and 40 addresses. 16 sound hosts have two other keys. In the
control nothing jumps."""

import sys

from net import MS, Net, until, verdict

with Net([3, 0, 0], hosts=[8, 8, 40], burst=0, remote=False, direct=True) as w:
    w.up()
    w.finish()
    w.off(*w.core)
    for host in w.hosts:
        if w.site[host] == "c" and "control" not in sys.argv:
            w.jump(host, *3 * [2000 * MS])
    w.start(*w.core)
    has_time = bool(until(w.whole, 10))
    verdict(not has_time, f"10 s after their reboot, the servers have the time: {has_time}")
