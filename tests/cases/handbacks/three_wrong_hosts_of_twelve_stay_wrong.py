"""Right: rebooted servers take the time from most of their hosts (C41, N7), a host whose clocks all
jumped is right again once it syncs (C28), and 3 s after a fault every read is narrow (C7).

Trigger: two sites are 100 ms apart. The servers of one reboot, and the clocks of three of its 12
hosts jump by 20 ms. Those three can't reach the other site. In the control two hosts jump.
"""

import sys
import time

from net import MS, Net, verdict

with Net([3, 3], hosts=[3, 12], rtt_ms=100, remote=False, burst=0, drift=0.3) as net:
    net.up()
    net.finish()
    end = 5 if "control" in sys.argv else 6
    wrong, sound = net.hosts[3:end], net.hosts[6:]
    net.cut(wrong, net.insite("a"))
    net.off("b1", "b2", "b3")
    for host in wrong:
        net.jump(host, 20 * MS, 20 * MS, 20 * MS)
    net.start("b1", "b2", "b3")
    time.sleep(10)
    gaps = [0.0]
    for first in wrong:
        for second in sound:
            earlier, later = net.now(first, "site"), net.now(second, "site")
            if earlier and later:
                gaps.append((earlier[0] - later[1]) / MS)
    windows = [net.doubts(host) for host in wrong]
    time.sleep(15)
    widest = max(net.width(host, "site") for host in sound)
    verdict(
        max(gaps) > 0,
        (
            f"after 10 s, reads in the site's scope are"
            f" {max(gaps):.1f} ms out of order, with windows"
            f" {windows}; after 25 s, sound hosts are up to {widest} ms wide there"
        ),
        late=widest >= 5,
    )
