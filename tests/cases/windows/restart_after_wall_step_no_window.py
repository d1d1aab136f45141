"""Right: a frozen host reports a doubtful window "even if the wall clock was set right before that
sync" (C28; docs/clocks.md), and a restart of its agent loses none (docs/internals/hosts.md).
Trigger: a host thaws with its network still down, and reads wrongly. Its wall clock is set right,
and its agent is restarted before the network is back. The control has no restart."""
import signal
from time import sleep

from net import MS, Net, raw, sys, until, verdict

with Net([3], hosts=2, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.cut(["ha2"])
    sleep(0.3)
    w.sig(signal.SIGSTOP, "ha2")
    began = raw()
    sleep(0.3)
    lost = raw() - began
    w.jump("ha2", -lost, -lost, -lost)
    sleep(0.5)
    w.sig(signal.SIGCONT, "ha2")
    sleep(0.5)
    first, second = w.now("ha1"), w.now("ha2")
    if not first or not second or second[1] >= first[0] or w.doubts("ha2"):
        print("could not set the scene: no unnoticed wrong read")
        sys.exit(2)
    w.jump("ha2", wall=lost)
    sleep(1.5)
    if "control" not in sys.argv:
        w.kill("ha2", how=signal.SIGTERM)
        w.start("ha2")
        sleep(0.5)
    w.heal()
    until(lambda: w.width("ha2") < 5, 10, "no sync")
    sleep(2)
    windows = w.doubts("ha2")
    verdict(
        not windows,
        f"the host read {(first[0] - second[1]) / MS:.0f} ms out of order, synced again, and"
        f" reports {windows} doubtful windows",
    )
