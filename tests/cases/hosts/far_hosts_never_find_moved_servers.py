"""Right: any number of servers may change address at once if the seeds lead to them (C33), and
after they all reboot three hosts give the time back within seconds (C37, C40).

Trigger: the hosts are in a site without servers. All servers reboot and come back at new
addresses, as pods do, and every seed follows. In the control they keep their addresses.
"""

import signal
import sys
import time

import net

with net.Net([3, 0], hosts=[0, 4], remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.off(*w.core)
    if "control" not in sys.argv:
        for path in w.D.rglob("*.toml"):
            path.write_text(path.read_text().replace(":7340", ":7350"))
    w.sig(signal.SIGHUP, *w.hosts)
    time.sleep(1)
    w.start(*w.core)
    net.until(lambda: w.status().get("steerer"), 15, "no steerer")
    back = net.until(w.whole, 30)
    waits = [wait["why"] for wait in w.status().get("waits", [])]
    net.verdict(
        not back,
        f"the hosts are at {w.widths()['b']} ms, and the cluster waits for {waits or 'nothing'}",
    )
