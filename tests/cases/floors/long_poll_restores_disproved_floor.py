"""Right: a host whose round trips have disproved a floor drops it until it is lowered, unless the
next exchanges show that its own clocks lost the time (docs/guarantees.md, docs/configuration.md).
So its reads stay in order (B1, C15).

Trigger: a host is 20 ms each way from the servers, behind a floor of 19 ms. The way back falls to
2 ms, and every round trip beats the floor for five seconds. Then the way out takes 40 ms.
The host's `poll_ms` is 5000. In the control it is the usual one.
"""

import sys
import time

from net import MS, Net, until, verdict


def disorder(w: Net) -> float:
    """By how many ms one host's span lies below what the other had already read."""
    worst = 0.0
    for first, second in (("hb1", "ha1"), ("ha1", "hb1")):
        earlier, later = w.now(first), w.now(second)
        if earlier and later:
            worst = max(worst, (earlier[0] - later[1]) / MS)
    return worst


FLOOR = ["--floor", "a,b,19"]
with Net([3, 0], hosts=[1, 1], rtt_ms=40, flags=FLOOR, remote=False, burst=0, drift=0) as net:
    if "control" not in sys.argv:
        config = net.D / "c/hosts/b/agent.toml"
        config.write_text("poll_ms = 5000\n" + config.read_text())
    net.up()
    net.finish()
    until(lambda: net.width("hb1") < 5, 10, "the floor is not in use")
    ends = (net.core, ["hb1"])
    net.link(ends[0], ends[1], 0, 2000, both=False)
    until(lambda: 5 < net.width("hb1") < 50, 10, "the floor was not disproved")
    time.sleep(5.5)
    if disorder(net) > 0 or net.width("hb1") < 5:
        print("could not set the scene: the floor did not stay disproved")
        sys.exit(2)
    net.link(ends[1], ends[0], 0, 40000, both=False)
    gaps = []
    for _ in range(900):
        gaps.append(disorder(net))
        time.sleep(0.02)
    wrong = sum(gap > 0 for gap in gaps)
    verdict(
        wrong,
        f"{wrong} of {len(gaps)} pairs of reads were out of order, by up to {max(gaps):.1f} ms;"
        f" the host's half-width is now {net.width('hb1')} ms",
    )
