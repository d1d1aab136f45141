"""No era begins ahead of the date, so a backup that missed an era begins the next above it (C59,
C4, B1).

Trigger, at default settings: after a power cut the cluster counts down to a new era, on a true
word. Two of its three servers, the steerer last, are paused for 40 s, and the count ends meanwhile.
The steerer wakes, and pins today's date to the reports that it took before the pause, so stamps
lead the date by the whole pause. After a second power cut the servers are restored from a backup,
on a true word, and stamps go back.

No clock is ever wrong: all wall clocks move on while the machines are off, which stands for an
outage of 17 minutes. The control is the same without the pause."""

import signal
import sys
import time
from time import sleep

from net import Net, until, verdict

OUTAGE = 1035 * 10**9

with Net([3], hosts=3, burst=5, drift=0) as w:
    w.up()
    everyone = w.core + w.hosts
    backup = {n: w.state(n).read_bytes() for n in w.core}

    def power_returns():
        w.start(*everyone)
        until(
            lambda: (st := w.status()).get("steerer") and st["waits"], 20, "the servers don't wait"
        )
        if w.admin("recover", "--yes", "--no-host-survived", t=15):
            until(lambda: False, 0, w.said)

    def lead():
        span = until(lambda: w.now("ha1"), 60, "no new era")
        return (span[0] - time.time_ns() - OUTAGE) / 1e9

    w.off(*everyone)
    for n in everyone:
        w.jump(n, wall=OUTAGE)
    power_returns()
    sleep(1.5)
    status = w.status()
    until(
        lambda: status.get("waits") and status["waits"][0]["left_ns"] < 35e9,
        0.1,
        f"no short wait: {status.get('waits')}",
    )
    if "control" not in sys.argv:
        paused = [next(n for n in w.core if n != status["steerer"]), status["steerer"]]
        for n in paused:
            w.sig(signal.SIGSTOP, n)
            sleep(0.075)
        sleep(40)
        w.sig(signal.SIGCONT, *paused)
    ahead = lead()
    sleep(1)
    before = len(w.bad("order"))

    w.off(*everyone)
    for n in w.core:
        w.disk(n, backup[n])
    power_returns()
    until(lambda: w.now("ha1"), 60)
    sleep(1)
    counts = w.finish()
    verdict(
        ahead > 2 or counts["order"],
        f"the era began {ahead:.1f} s ahead of the date, with {before} reads out of order; after"
        f" the restore {counts['order']} were, by up to {counts['max_order_ms'] / 1000:.1f} s",
    )
