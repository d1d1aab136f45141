"""Right: a frozen host reports a doubtful window "even if the wall clock was set right before that
sync, or a new era began during the freeze" (C28; docs/clocks.md).
Trigger: both happen, and the first server to answer after the thaw has no time, since it is cut off
from the other servers. oscillator_ppm = 6000 shortens the wait for an era. In the control no server
is cut off."""
import signal
from time import sleep

from net import Net, raw, sys, until, verdict

with Net([3], hosts=2, ppm=6000, remote=False, burst=0, drift=0.3) as w:
    # a3 is the nearest to the host.
    w.link(["ha2"], ["a1", "a2"], 0, 1000)
    w.up(settle=5)
    w.finish()
    w.sig(signal.SIGSTOP, "ha2")
    began = raw()
    w.off(*w.core, "ha1")
    for name in w.core:  # past the saved horizon, so that the wait is at its shortest
        w.jump(name, wall=100 * 10**9)
    w.start(*w.core, "ha1")
    until(lambda: w.now("ha1"), 40, "no new era")
    if "control" not in sys.argv:
        w.off("a3")
        w.cut(["a3"], ["a1", "a2", "ha1"])
        w.start("a3")
    sleep(2)
    lost = (raw() - began) * 99 // 100
    w.jump("ha2", -lost, -lost, -lost)
    first, second = w.now("ha1"), w.now("ha2")
    if not first or not second or second[1] >= first[0]:
        print("could not set the scene: no wrong read")
        sys.exit(2)
    w.jump("ha2", wall=lost)
    w.sig(signal.SIGCONT, "ha2")
    until(lambda: (x := w.now("ha2")) and x[0] > first[1], 8, "no sync")
    sleep(2)
    windows = w.doubts("ha2")
    verdict(
        not windows,
        f"the host read {(first[0] - second[1]) / 1e9:.0f} s out of order, synced again, and"
        f" reports {windows} doubtful windows",
    )
