"""Right: if most of all hosts are right, sound hosts stay in order after all servers reboot (B1).
Trigger: three sites have 4, 6 and 4 hosts. While all servers are off, the six jump back by 50 ms.
The control has no jump."""

import sys
import time

from net import MS, Net, verdict

with Net([3, 3, 3], hosts=[4, 6, 4], remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.finish()
    sound = [host for host in w.hosts if not host.startswith("hb")]
    w.off(*w.servers)
    for host in w.hosts:
        if host not in sound and "control" not in sys.argv:
            w.jump(host, -50 * MS, -50 * MS, -50 * MS)
    time.sleep(2)
    w.start(*w.servers)
    highest = worst = 0
    end = time.monotonic() + 8
    while time.monotonic() < end:
        for host in sound:
            if span := w.now(host):
                worst, highest = max(worst, highest - span[1]), max(highest, span[0])
        time.sleep(0.002)
    verdict(worst > 0, f"sound hosts read up to {worst / MS:.1f} ms out of order")
