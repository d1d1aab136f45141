"""Right: a frozen host reports a doubtful window "even if the wall clock was set right before that
sync" (C28; docs/clocks.md). A restart of its agent may lose that only if a new era began too.
Trigger: two sites 40 ms apart. A host is frozen for 4 ms, which fits in the cluster's span but not
in its site's, and thaws with its network down. Its wall clock is set right, and its agent is
restarted before the network is back. The control has no restart."""
import signal
import sys
from time import sleep

from net import MS, Net, until, verdict

with Net([3, 3], hosts=[2, 0], rtt_ms=40, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    until(lambda: w.widths("site")["a"] < 0.5, 30, "the site's scope is wide")
    w.cut(["ha2"])
    sleep(0.1)
    w.sig(signal.SIGSTOP, "ha2")
    sleep(0.02)
    w.jump("ha2", *3 * [-4 * MS])
    w.sig(signal.SIGCONT, "ha2")
    sleep(0.1)
    first, second = w.now("ha1", "site"), w.now("ha2", "site")
    if not first or not second or second[1] >= first[0] or w.doubts("ha2"):
        print("could not set the scene: no unnoticed wrong read")
        sys.exit(2)
    w.jump("ha2", wall=4 * MS)
    sleep(1)
    if "control" not in sys.argv:
        w.kill("ha2", how=signal.SIGTERM)
        w.start("ha2")
    sleep(0.3)
    w.heal()
    until(lambda: w.width("ha2", "site") < 0.5, 10, "no sync")
    sleep(2)
    windows = w.doubts("ha2")
    verdict(
        not windows,
        f"the host read {(first[0] - second[1]) / MS:.1f} ms out of order in its site's scope,"
        f" synced again, and reports {windows} doubtful windows",
    )
