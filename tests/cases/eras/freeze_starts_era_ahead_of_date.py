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
from time import sleep

from countdown import Countdown
from net import Net, until

with Net([3, 2], hosts=2, burst=5, drift=0) as w:
    w.up()
    countdown = Countdown(w, outage_s=1032, steerer="a1")
    status = countdown.begin()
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
    countdown.restore_and_judge()
