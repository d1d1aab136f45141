"""Right: after losing every process but no server's machine, hosts are under 5 ms within 3 s (C7,
C38), whatever `poll_ms` some other host has.

Trigger: one host has a `poll_ms` of 60000. All servers and agents are stopped for 6 s, and started
together. Another host has rebooted meanwhile. In the control all hosts have the usual poll.
"""

import sys
import time

from net import Net, until, verdict

with Net([3], hosts=5, remote=False, burst=0, drift=0.3, direct=True) as net:
    net.up(settle=0)
    net.finish()
    if "control" not in sys.argv:
        usual, slow = (net.D / f"c/hosts/a/{name}.toml" for name in ("agent", "slow"))
        slow.write_text("poll_ms = 60000\n" + usual.read_text())
        net.argv["ha5"][2] = slow
    net.kill("ha5")
    net.start("ha5")
    time.sleep(6)
    net.kill(*net.core, *net.hosts)
    net.off("ha4")
    (net.M / "ha4.page").unlink()
    net.handles.clear()
    time.sleep(6)
    net.start(*net.core, *net.hosts)
    time.sleep(15)
    narrow = until(lambda: net.width("ha1") < 5, 5)
    verdict(False, f"a host with the usual poll ends at {net.width('ha1')} ms", late=not narrow)
