"""Right: servers may change addresses, and a sound host neither refuses reads nor reports that its
clocks jumped (C33, B3, C15: every floor is true).
Trigger: a host uses site a, with a true floor of 20 ms. The servers restart, and those of the
nearer site b come back at the addresses that a's had. In the control a's swap with each other."""
import sys
import time

from net import Net, until, verdict

pairs = [("a1", "a2")] if sys.argv[1:] == ["control"] else [("a1", "b1"), ("a2", "b2")]

with Net([2, 2, 0], hosts=[0, 0, 1], flags=["--floor", "a,c,20"], burst=1, remote=False) as w:
    for x, y, one_way_us in ("a", "c", 20100), ("b", "c", 8000):
        w.delay[x, y] = w.delay[y, x] = one_way_us
    w.heal()
    w.up(settle=0)
    until(lambda: w.width("hc1") < 4, 25, "the host doesn't use site a and its floor")
    time.sleep(2)

    w.kill(*w.core)
    for one, other in pairs:
        w.ip[one], w.ip[other] = w.ip[other], w.ip[one]
    w.reseed(w.core)
    w.heal()
    w.start(*w.core)
    until(w.whole, 15, "the servers are not back")
    time.sleep(4)
    refused, windows = w.finish()["refused"], w.doubts("hc1")
    verdict(
        refused or windows,
        f"{refused} reads refused, {windows} doubtful windows, {w.width('hc1')} ms wide now",
    )
