"""Right: once a frozen host's wall clock has been set right, its reads are in order (C25, C28).
Trigger: a host that is cut off is frozen for 50 ms, and its wall clock is set right and then back
by 80 ms, all before its agent next runs. The control has no step back."""

import signal
import sys
import time

from net import MS, Net, verdict

with Net([3], hosts=2, remote=False, burst=0, direct=True) as w:
    w.up()
    w.finish()
    w.kill(*w.core)
    w.sig(signal.SIGSTOP, "ha2")
    w.jump("ha2", -50 * MS, -50 * MS, -50 * MS)
    w.jump("ha2", wall=50 * MS)
    if "control" not in sys.argv:
        w.jump("ha2", wall=-80 * MS)
    w.sig(signal.SIGCONT, "ha2")
    time.sleep(1)
    first, second = w.now("ha1"), w.now("ha2")
    by = max(first[0] - second[1], 0) if second else 0
    verdict(by > 0, f"the host reads {by / MS:.0f} ms out of order")
