"""Right: once both clocks have gone back past the last sync, reads are refused until the next sync
(C24; docs/clocks.md "What is noticed"). Trigger: with the agent down for 1 s, all of a host's
clocks go back by 2 s. In the control the agent runs, but is cut off."""
from time import sleep

from net import MS, Net, raw, sys, verdict

control = "control" in sys.argv
with Net([3], hosts=2, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.cut(["ha2"]) if control else w.kill("ha2")
    sleep(1)
    w.jump("ha2", -2000 * MS, -2000 * MS, -2000 * MS)
    began = raw()
    refused = wrong = worst = 0
    resumed = None
    while raw() - began < 4 * 10**9:
        first, second = w.now("ha1"), w.now("ha2")
        refused += not second
        if refused and second and second[1] < first[0]:
            wrong += 1
            worst = max(worst, first[0] - second[1])
            resumed = resumed or raw() - began
        sleep(0.01)
    if not refused:
        print("could not set the scene: nothing was refused")
        sys.exit(2)
    verdict(
        wrong,
        f"{refused} reads were refused; then, with no sync, {wrong} succeeded"
        + (f" from {resumed / 1e9:.1f} s on, {worst / MS:.0f} ms out of order" if wrong else ""),
    )
