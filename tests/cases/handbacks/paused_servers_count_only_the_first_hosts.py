"""Right: if most hosts that hand the time back are right, sound hosts stay in order (B1, C40, N7),
and a pause never gives a wrong span (C1).
Trigger: all four servers reboot. Meanwhile three of the twelve hosts are frozen together for 200
ms. They vote first: the others' agents are held for 0.7 s at most, and the count waits 0.8. Just
then the three anchors are paused for 3 s. On waking they count at once, although all hosts have
been asking. A host whose agent is stopped is the yardstick. This is tried a few times. The control
is the same without the servers' pause."""

import signal
import sys
import time
from time import sleep

import net

with net.Net([4], hosts=13, remote=False, burst=0, drift=0.3) as w:
    frozen, sound, yardstick = w.hosts[:3], w.hosts[3:12], w.hosts[12]

    def disorder(scope):
        first = w.now(yardstick, scope)
        later = [span for host in sound if (span := w.now(host, scope))]
        return max([0] + [(first[0] - span[1]) / net.MS for span in later if first])

    def elections():
        return sum((w.D / f"{n}.log").read_text().count("steering in") for n in w.core)

    w.up()
    w.finish()
    w.kill(yardstick)
    worst = {"site": 0, "cluster": 0}
    for attempt in range(1, 5):
        anchors = [m["name"] for m in w.status()["members"] if m["anchor"]]
        w.off(*w.core)
        w.freeze(frozen, 0.2, wall_set_right=False)
        w.sig(signal.SIGSTOP, *sound)
        before, end = elections(), time.monotonic() + 0.68
        w.start(*w.core)
        while elections() == before and time.monotonic() < end:
            sleep(0.005)
        sleep(0.02)
        if "control" not in sys.argv:
            w.sig(signal.SIGSTOP, *anchors)
        w.sig(signal.SIGCONT, *sound)
        for seconds in (3, 2):
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                worst = {scope: max(by, disorder(scope)) for scope, by in worst.items()}
                sleep(0.002)
            w.sig(signal.SIGCONT, *anchors)
        if any(worst.values()):
            break
        net.until(w.whole, 10, "the servers got no time")
        sleep(1)
    net.verdict(
        any(worst.values()),
        f"in {attempt} reboot(s), sound hosts were {worst['site']:.1f} ms out of order in the"
        f" site's scope, and {worst['cluster']:.1f} ms in the cluster's;"
        f" {sum(w.doubts(h) > 0 for h in sound)} of them report a jump. Two seconds after the"
        f" pause: {disorder('cluster'):.1f} ms",
    )
