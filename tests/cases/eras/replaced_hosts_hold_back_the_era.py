"""Right: once faults end the cluster comes back by itself, and an era waits only "for as long as
their wall clocks are behind most hosts'" (docs/guarantees.md).
Trigger: after a power cut, three hosts boot with wall clocks that are nine hours fast. They are
mended and rebooted, and get new addresses. refuse_ms is 3, to shorten the wait. In the control they
keep their addresses."""

import signal
import sys
import time

from world import World, until, verdict

S, H, FAST = ["s1", "s2", "s3"], ["h1", "h2", "h3"], 9 * 3600 * 10**9
MENDED = H if "control" in sys.argv else ["n1", "n2", "n3"]
with World() as w:

    def start(hosts):
        for host in hosts:
            w.host(host, "east")

    signal.alarm(170)
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    w.start(*S)
    w.healthy()
    w.power_off(*S)
    for host in H:
        w.jump(host, wall=FAST)
    w.start(*S)
    start(H)
    time.sleep(5)
    w.power_off(*H)
    for host in H:
        w.jump(host, wall=-FAST)
    start(MENDED)
    if until(lambda: all(map(w.now, MENDED)), 80):
        verdict(False, "the hosts read")
    left = w.status()["waits"][0]["left_ns"] / 1e9
    verdict(True, f"every clock has been right for 80 s, and {left:.0f} s are left")
