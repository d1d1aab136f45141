"""Right: a floor that a round trip disproved is tried again after a change of floors
(docs/guarantees.md), so a host is under 5 ms soon after the operator has corrected it (B2, C7).
Trigger: a site of hosts is 15 and 14 ms from two sites with servers. Its floor to one is too high,
and its host disproves that. That site's servers restart, so the host moves to the other, before the
floor is corrected. In the control they don't restart."""
import sys
from time import sleep

from net import Net, until, verdict

with Net([3, 4, 0], hosts=[0, 0, 1], rtt_ms=14, burst=0, remote=False, drift=0.3) as w:
    w.delay["a", "b"] = w.delay["b", "a"] = 500
    w.delay["a", "c"] = w.delay["c", "a"] = 7500
    w.heal()
    w.cut(["hc1"], w.insite("b"))  # so that it begins with site a
    w.up()
    w.finish()

    def set_floors(to_a):
        if w.admin("settings", "set", "--floor", f"a,c,{to_a}", "--floor", "b,c,6.5"):
            print("could not set the scene:", w.said)
            sys.exit(2)

    set_floors(65)
    sleep(2)
    until(lambda: w.width("hc1") > 5, 1, "the floor was not disproved")
    w.heal()
    if "control" not in sys.argv:
        w.kill("a1", "a2", "a3")
        sleep(3)
        w.start("a1", "a2", "a3")
        until(w.whole, 10, "not whole")
    sleep(2)
    set_floors(6.5)
    narrow = until(lambda: w.width("hc1") < 5, 33)
    verdict(
        False, f"the host's half-width after the correction: {w.width('hc1')} ms", late=not narrow
    )
