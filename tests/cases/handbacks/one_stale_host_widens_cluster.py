"""Right: after every server reboots, three hosts give the time back, and the width starts higher
only by the drift over the outage (C7, C40; docs/guarantees.md, exception 2).
Trigger: one of the three hosts has not synced for 45 s before a reboot of a second or so. In the
control it syncs to the end."""
import signal
from time import sleep

from net import Net, sys, until, verdict

with Net([3], hosts=3, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    if "control" not in sys.argv:
        w.sig(signal.SIGSTOP, "ha3")
        sleep(45)
    w.off(*w.core)
    w.sig(signal.SIGCONT, "ha3")
    before = {h: w.width(h) for h in w.hosts}
    w.start(*w.core)
    until(w.whole, 10, "the servers have no time")
    sleep(20)
    after = {h: w.width(h) for h in w.hosts}
    verdict(
        False,
        f"half-widths in ms at the reboot: {before}; 20 s after the servers were back: {after}",
        late=max(after["ha1"], after["ha2"]) > 5,
    )
