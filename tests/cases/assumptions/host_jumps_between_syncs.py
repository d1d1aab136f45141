"""Right: stamps are ordered across hosts (B1).
Trigger: all of a host's clocks jump by 50 ms, which nobody announces, and it is read
before its next sync. In the control they don't."""

import sys
import time

from world import MS, World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2"]
with World(relayed=True) as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "a"))
    w.start(*S)
    for name in H:
        w.host(name, "a")
    until(lambda: all((s := w.now(h)) and s[1] - s[0] < 10 * MS for h in H), 25, "no narrow span")
    w.cut(["h2"], S)
    if sys.argv[1:] != ["control"]:
        w.jump("h2", counters=50 * MS, wall=50 * MS)
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(count, f"{count} of {len(w.reads)} reads are out of order, by up to {worst:.2f} ms")
