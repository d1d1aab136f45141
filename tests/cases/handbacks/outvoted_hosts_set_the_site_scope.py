"""Right: if most hosts that hand the time back are right, sound hosts stay in order, in every
scope (B1, N7, docs/safety.md).

Trigger: all servers reboot. Meanwhile four of the site's seven hosts are frozen together for 50 ms,
as on one hypervisor. With seven hosts of another site, they are outvoted 10 to 4 in the cluster's
scope. An eighth host, whose agent is stopped, is the yardstick. A sound host must ask before the
first frame, so this is tried a few times. The control has no freeze.
"""

import sys
import time

import net


def disorder(w, scope):
    first = w.now("ha8", scope)
    later = [span for host in ("ha5", "ha6", "ha7") if (span := w.now(host, scope))]
    return max([0] + [(first[0] - span[1]) / net.MS for span in later if first])


with net.Net([3, 0], hosts=[8, 7], remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.kill("ha8")
    worst = {"site": 0, "cluster": 0}
    for attempt in range(1, 13):
        w.off(*w.core)
        time.sleep(0.5)
        if "control" not in sys.argv:
            w.freeze(["ha1", "ha2", "ha3", "ha4"], 0.05, wall_set_right=False)
        w.start(*w.core)
        end = time.monotonic() + 3
        while time.monotonic() < end:
            worst = {scope: max(by, disorder(w, scope)) for scope, by in worst.items()}
            time.sleep(0.002)
        net.until(w.whole, 10, "the servers got no time")
        if any(worst.values()):
            break
        time.sleep(2)
    net.verdict(
        any(worst.values()),
        f"in {attempt} reboot(s), two sound hosts were {worst['site']:.1f} ms out of order in the "
        f"site's scope, and {worst['cluster']:.1f} ms in the cluster's",
    )
