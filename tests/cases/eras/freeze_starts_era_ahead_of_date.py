"""No era begins ahead of the date, so a backup that missed an era begins the next above it (C59,
C4, B1).
Trigger, at default settings: after a power cut the cluster counts down to a new era, on a true
word. The three servers of site a, the steerer last, are frozen for 40 s, and their wall clocks
are then set right. The steerer thaws, and pins today's date to the reports that it took before,
so stamps lead the date by the whole freeze. After a second power cut the servers are restored
from a backup, on a true word, and stamps go back. No clock is ever wrong: all wall clocks move
on while the machines are off, which stands for an outage of 17 minutes. The control is the same
with a pause, in which the counters run on."""

import signal
import sys
import time
from time import sleep

from net import Net, until, verdict

OUTAGE = 1032 * 10**9

with Net([3, 2], hosts=2, burst=5, drift=0) as w:
    w.up()
    everyone = w.core + w.hosts
    backup = {n: w.state(n).read_bytes() for n in w.core}

    def power_returns():
        w.start(*everyone)
        until(
            lambda: (st := w.status()).get("steerer") and st["waits"], 20, "the servers don't wait"
        )
        until(lambda: w.admin("steer", "transfer", "a1") == 0, 10, "a1 does not steer")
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
    until(lambda: w.site[status["steerer"]] == "a", 0.1, "site b steers")
    frozen = sorted(w.core[:3], key=lambda n: n == status["steerer"])
    w.sig(signal.SIGSTOP, frozen[0])
    sleep(0.05)
    w.sig(signal.SIGSTOP, *frozen[1:])
    sleep(40)
    if "control" not in sys.argv:
        for n in frozen:
            w.jump(n, counter=-40 * 10**9, witness=-40 * 10**9)
    w.sig(signal.SIGCONT, *frozen[::-1])
    if not until(lambda: w.now("ha1"), 5):  # the word ends if the steerer loses its term
        w.admin("recover", "--yes", "--no-host-survived", t=15)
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
        (
            f"the era began {ahead:.1f} s ahead of the date, with {before} reads out of order;"
            f" after the restore {counts['order']} were, by up to"
            f" {counts['max_order_ms'] / 1000:.1f} s"
        ),
    )
