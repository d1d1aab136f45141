"""Right: if most hosts that hand the time back are right, sound hosts stay in order, in every
scope (B1, N7, docs/safety.md).

Trigger: all servers reboot. Meanwhile four of the site's seven hosts are frozen together for 5 ms.
Seven more hosts are 40 ms away, and so too wide to fault them. An eighth host of the site, whose
agent is stopped, is the yardstick. This is tried a few times. The control has no freeze.
"""

import sys
import time

import net

NEAR = [f"ha{n}" for n in range(1, 8)]
FROZEN = 5 if "five" in sys.argv else 4


def disorder(w, scope):
    first = w.now("ha8", scope)
    later = [span for host in NEAR[FROZEN:] if (span := w.now(host, scope))]
    return max([0] + [(first[0] - span[1]) / net.MS for span in later if first])


with net.Net([3, 0], hosts=[8, 7], rtt_ms=40, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.kill("ha8")
    worst = {"site": 0, "cluster": 0}
    for attempt in range(1, 7):
        w.off(*w.core)
        time.sleep(0.5)
        if "control" not in sys.argv:
            w.freeze(NEAR[:FROZEN], 0.005, wall_set_right=False)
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
