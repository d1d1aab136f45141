"""Right: a node whose round trip disproves a floor drops it until it is lowered or the machine
reboots (docs/guarantees.md), so its reads stay in order (B1, C15).

Trigger: a host disproves its floors to two sites, and its agent is restarted. The operator corrects
the first floor. The way out to the second site is congested by then, so round trips no longer beat
that floor. In the control the agent is not restarted.
"""

import sys
import time

from net import MS, Net, until, verdict


def disorder(w: Net) -> float:
    """By how many ms one host's span lies below what the other had already read."""
    worst = 0.0
    for first, second in (("hc1", "hb1"), ("hb1", "hc1")):
        earlier, later = w.now(first), w.now(second)
        if earlier and later:
            worst = max(worst, (earlier[0] - later[1]) / MS)
    return worst


def set_floors(w: Net, to_a: int, to_b: int) -> None:
    floors = ["--floor", f"a,c,{to_a}", "--floor", f"b,c,{to_b}"]
    until(lambda: w.admin("settings", "set", *floors) == 0, 10, "the setting is refused")


with Net([3, 3, 0], hosts=[0, 1, 1], rtt_ms=1, remote=False, burst=0, drift=0) as net:
    net.delay["a", "c"] = net.delay["c", "a"] = 2000
    net.delay["b", "c"] = net.delay["c", "b"] = 2000
    net.heal()
    net.cut(["hc1"], net.insite("b"))
    net.up()
    net.finish()
    set_floors(net, 19, 19)
    time.sleep(5)
    net.heal()
    net.cut(["hc1"], net.insite("a"))
    time.sleep(7)
    net.link(["hc1"], net.insite("b"), 0, 40000, both=False)
    time.sleep(2)
    if "control" not in sys.argv:
        net.kill("hc1")
        net.start("hc1")
    time.sleep(2)
    if disorder(net) > 0:
        print("could not set the scene: the floors were not disproved")
        sys.exit(2)
    set_floors(net, 1, 19)
    net.link(["hc1"], net.insite("a"), 2, 0)
    net.link(["hc1"], net.insite("a"), 0, 30000)  # so that it stays with site b
    gaps = []
    for _ in range(750):
        gaps.append(disorder(net))
        time.sleep(0.02)
    wrong = sum(gap > 0 for gap in gaps)
    verdict(wrong, f"{wrong} of {len(gaps)} pairs were out of order, by up to {max(gaps):.1f} ms")
