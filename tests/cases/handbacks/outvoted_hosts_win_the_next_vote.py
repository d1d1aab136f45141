"""Right: hosts that jumped, were outvoted and have synced since give rebooted servers the right
time, as in 0.7.0. Hosts that never jumped stay in order (B1).

Trigger: three of a site's nine hosts are frozen for 20 ms while the servers reboot. The vote is
right, and the three sync again for 8 s. Then the servers and the five other running hosts reboot.
A ninth host, whose agent is stopped just before, is the yardstick. In the control the three are
frozen just after the first reboot. With the argument `0.7.0` all run that release.
"""

import os
import sys
import time

from disorder import judge_pair
from net import Net, until

with Net([3, 0], hosts=[9, 7], rtt_ms=60, remote=False, burst=0, drift=0.3) as net:
    if "0.7.0" in sys.argv:
        for argv in net.argv.values():
            argv[0] = f"{os.environ['RELEASE_0_7_0']}/build/bin/{os.path.basename(argv[0])}"
    jumpers, others = net.hosts[:3], net.hosts[3:8]
    net.up()
    net.finish()
    net.off(*net.core)
    time.sleep(0.5)
    if "control" not in sys.argv:
        net.freeze(jumpers, 0.02, wall_set_right=False)
        net.cut(jumpers)
    net.start(*net.core)
    until(net.whole, 10, "the servers got no time")
    time.sleep(1)
    net.heal()
    if "control" in sys.argv:
        time.sleep(2)
        net.freeze(jumpers, 0.02, wall_set_right=False)
    time.sleep(8)

    def in_order(*pair: str) -> bool:
        earlier, later = (net.now(host, "site") for host in pair)
        return bool(earlier and later and earlier[0] <= later[1])

    until(
        lambda: all(in_order("ha9", host) and in_order(host, "ha9") for host in jumpers),
        1,
        "the hosts that jumped have not been put right",
    )
    print("half-widths:", {host: net.width(host, "site") for host in net.hosts[:9]})
    net.kill("ha9")
    net.off(*net.core, *others)
    net.start(*net.core, *others)
    until(lambda: net.whole() and net.now("ha4", "site"), 15, "the servers got no time")
    judge_pair(net, ("ha4", "ha9"), 10)
