"""Right: no era begins while a sound host can read the last (C4, B1), on any true word.
Trigger: one of three servers is down for longer than a span lasts, while the others steer. It comes
back during a short pause of the steerer, just as the servers' wall clocks step 5 minutes on, which
loses the time. One host is cut off. `recover --down-for` is true: all servers answer, and no
earlier process has run for so long. The control leaves that command out. A high drift bound
shortens a span's life from 12 minutes to 25 s."""

import signal
from time import sleep

from net import MS, Net, sys, until, verdict

with Net([3], hosts=3, ppm=3000, flags=["--slew-ppm=4000"], burst=1, remote=False) as w:
    w.up()
    steerer = w.last["steerer"]
    absent = next(n for n in w.core if n != steerer)
    w.kill(absent)
    sleep(51)
    w.cut(["ha1"])
    w.off("ha2", "ha3")
    w.sig(signal.SIGSTOP, steerer)
    for n in w.core:
        w.jump(n, wall=300_000 * MS)
    w.start(absent, "ha2")
    until(lambda: w.status().get("steerer") not in (None, steerer), 10, "no takeover")
    w.sig(signal.SIGCONT, steerer)
    until(lambda: w.status().get("answered") == 3, 5, "a server is silent")
    if "control" not in sys.argv:
        print("recover exits", w.admin("recover", "--yes", "--down-for", "50s", t=6))
    sleep(4)
    counts = w.finish()
    verdict(
        counts["order"],
        f"{counts['order']} reads are out of order, by up to {counts['max_order_ms']:.0f} ms",
    )
