"""Right: a host whose clocks all jumped, and that syncs again, reports a doubtful window (C28;
docs/guarantees.md "Further promises").
Trigger: a host is frozen while the cluster loses its time and begins a new era (oscillator_ppm =
6000 shortens the wait to 18 s). In the control it is frozen as long, and the era goes on."""
import signal
from time import sleep

from net import Net, raw, sys, until, verdict

control = "control" in sys.argv
with Net([3], hosts=2, ppm=6000, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    era = w.status()["era"]
    w.sig(signal.SIGSTOP, "ha2")
    a = raw()
    if control:
        sleep(19)
    else:
        w.off(*w.core, "ha1")
        for name in w.core:  # past the saved horizon, so that the wait is at its shortest
            w.jump(name, wall=100 * 10**9)
        w.start(*w.core, "ha1")
        until(lambda: w.now("ha1"), 40, "no new era")
    lost = (raw() - a) * 99 // 100
    w.jump("ha2", -lost, -lost, -lost)
    first, second = w.now("ha1"), w.now("ha2")
    w.sig(signal.SIGCONT, "ha2")
    if not second or second[1] >= first[0]:
        print("could not set the scene: no wrong read")
        sys.exit(2)
    sleep(3)
    until(lambda: (x := w.now("ha2")) and x[0] > first[1], 5, "no sync")
    windows = w.doubts("ha2")
    verdict(
        not windows,
        (
            f"the host read {(first[0] - second[1]) / 1e9:.0f} s out of order, synced again, and"
            f" reports {windows} doubtful windows"
        ),
    )
