"""Right: a host whose clocks all jumped, and that syncs again, reports a window that its wrong
spans touch (C28).
Trigger: while the host is cut off, its clocks jump 30 s forward, and 2 s later back again. In the
control they stay ahead."""

import ctypes
import sys
import time

from world import LIB, MS, World, until, verdict

JUMP = 30_000 * MS
SERVERS = ["s1", "s2", "s3"]
with World(relayed=True) as w:
    w.software_clocks()
    w.init(dict.fromkeys(SERVERS, "a"))
    w.start(*SERVERS)
    w.healthy()
    w.host("h1", "a")
    w.host("h2", "a")
    until(lambda: w.now("h1") and w.now("h2"), 10, "the hosts don't read")
    w.cut(["h2"], SERVERS)
    time.sleep(0.3)
    w.jump("h2", counters=JUMP, wall=JUMP)
    time.sleep(2)
    if sys.argv[1:] != ["control"]:
        w.jump("h2", counters=-JUMP, wall=-JUMP)
    time.sleep(1)
    w.cuts = set()
    until(lambda: (own := w.now("h2")) and own[0] <= w.now("h1")[1], 10, "no sync")
    time.sleep(2)
    top = w.now("h1")[1]
    wrong = [read[2:4] for read in w.reads if read[4] == "h2" and read[2] > top]
    until(lambda: wrong, 0.1, "no read was wrong")
    doubt = (ctypes.c_int64 * 3)()
    LIB.spanclock_doubtful(w.handles["h2"], doubt)
    count, begin, end = doubt
    missed = [span for span in wrong if not count or span[0] > end or span[1] < begin]
    verdict(
        missed,
        f"{len(missed)} of {len(wrong)} wrong spans miss the window, which ends"
        f" {(end - wrong[-1][0]) / MS:.0f} ms after the last",
    )
