"""Right: a host whose clocks all jumped, and that syncs again, reports a doubtful window, unless
the jump is shorter than the round trip (C28; docs/clocks.md). Trigger: a host's clocks jump 3 ms,
many round trips, as it is cut off for 25 s. In the control the cut lasts 2 s."""
from time import sleep

from net import MS, Net, raw, sys, until, verdict

with Net([3], hosts=2, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.finish()
    w.cut(["ha2"])
    w.jump("ha2", 3 * MS, 3 * MS, 3 * MS)
    began = raw()
    last = worst = 0
    while raw() - began < (2 if "control" in sys.argv else 25) * 10**9:
        first, second = w.now("ha2"), w.now("ha1")
        if second[1] < first[0]:
            last, worst = raw() - began, max(worst, first[0] - second[1])
        sleep(0.01)
    w.heal()
    until(lambda: w.width("ha2") < 0.5, 10, "no sync")
    sleep(3)
    windows = w.doubts("ha2")
    verdict(
        last and not windows,
        (
            f"the host read out of order for {last / 1e9:.1f} s, by up to {worst / MS:.1f} ms,"
            f" synced again, and reports {windows} doubtful windows"
        ),
    )
