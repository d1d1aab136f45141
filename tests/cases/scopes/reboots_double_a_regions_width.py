"""Right: once faults end, each of two sites that are 16 ms apart has about 4 ms in their region's
scope, as it has in the cluster's (promise 2; C7, C10). An excess falls by 0.05 ms a second or more.
Trigger: one of site b's two servers is down while two of site a's three reboot. The region's
steerer is one of those. The server of b returns 3 s after the others, and nothing fails from then
on. It depends on who steers next, so it is tried up to six times. In the control all of b stays
up."""

import signal
import sys
from time import sleep

from net import Net, until, verdict
from verdicts import require_soundness

control = sys.argv[1:] == ["control"]
WATCH_S = 80


def least(net, host, scope):
    return min(sleep(0.1) or net.width(host, scope) for _ in range(20))


def regions_steerer(net):
    scopes = net.status().get("scopes", [])
    return next((one.get("steerer") for one in scopes if one["name"] == "r"), None)


FLAGS = ["--region", "r,a,b"]

with Net([3, 2, 3], [3, 3, 0], FLAGS, rtt_ms=16, burst=2, remote=False, drift=0.1) as net:
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
    signal.alarm(360)
    net.up()
    until(lambda: max(net.widths("r").values()) < 4.6, 40, "the region is wide at first")
    before = least(net, "hb1", "r")
    for rounds in range(1, 7):
        steerer = until(lambda: regions_steerer(net), 10, "the region has no steerer")
        in_a = sorted(["a1", "a2", "a3"], key=lambda name: name != steerer)[:2]
        in_b = [] if control else ["b2" if steerer == "b2" else "b1"]
        net.off(*in_b)
        sleep(1)
        net.off(*in_a)
        sleep(2)
        net.start(*in_a)
        sleep(3)
        net.start(*in_b)
        sleep(20)
        if least(net, "hb1", "r") > 6:
            break
    sleep(WATCH_S / 2)
    midway = least(net, "hb1", "r")
    sleep(WATCH_S / 2)
    a, b = least(net, "ha1", "r"), least(net, "hb1", "r")
    require_soundness()
    verdict(
        net.finish()["order"],
        f"site b had {before} ms in its region's scope; {20 + WATCH_S // 2} s after round"
        f" {rounds} it has {midway}, and after {20 + WATCH_S} s {b}, while site a has {a}; b has"
        f" {least(net, 'hb1', 'cluster')} ms in the cluster's scope",
        late=max(a, b) > 5,
    )
