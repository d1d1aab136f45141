"""Right: a doubtful window ends once the host has synced again, so that its later stamps count
(C28; docs/clocks.md).
Trigger: a host's clocks all go back by 5 s while it is cut off, and its agent is restarted before
the link returns.
The control has no restart."""
import ctypes
import signal
from time import sleep

from net import LIB, MS, Net, sys, until, verdict

control = "control" in sys.argv
with Net([3], hosts=2, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.cut(["ha2"])
    w.jump("ha2", -5000 * MS, -5000 * MS, -5000 * MS)
    until(lambda: w.doubts("ha2"), 5, "the jump went unnoticed")
    if not control:
        w.kill("ha2", how=signal.SIGTERM)
        w.start("ha2")
        sleep(0.5)
    w.heal()
    until(lambda: w.width("ha2") < 5, 10, "no sync")
    sleep(10)
    d = (ctypes.c_int64 * 3)()
    LIB.spanclock_doubtful(w.handles["ha2", "cluster"], d)
    span = w.now("ha2")
    print(*[line for line in w.why("ha2").splitlines() if "may be wrong" in line])
    verdict(
        span[0] <= d[2],
        (
            f"10 s after the host synced again, its window ends {(d[2] - span[0]) / 1e9:.0f} s"
            " from now"
        ),
    )
