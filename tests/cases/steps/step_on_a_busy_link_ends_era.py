"""Right: with two sites that give time and have a round trip of under 80 ms, a forward step of
every machine's wall clock costs "only what it costs each host" (C26; docs/clocks.md).
Trigger: two sites of two servers, 2 ms apart. Queues add 5 ms each way, just as every wall clock
steps forward by 2 s. The control has no queues."""

import sys
from time import sleep

from net import MS, Net, until, verdict

with Net([2, 2], hosts=3, rtt_ms=2, remote=False, burst=0, drift=0.3) as w:
    w.up()
    if "control" not in sys.argv:
        w.link(w.insite("a"), w.insite("b"), 0, 6000)
    for n in w.core + w.hosts:
        w.jump(n, wall=2000 * MS)
    sleep(0.7)
    w.heal()
    reads = until(lambda: all(w.now(h) for h in w.hosts), 10)
    widths, wrong = w.widths(), w.finish()["order"]
    verdict(not reads or wrong, f"half-widths after the step: {widths}; {wrong} reads out of order")
