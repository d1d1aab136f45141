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
from time import sleep

from countdown import Countdown
from net import Net

with Net([3], hosts=3, burst=5, drift=0) as w:
    w.up()
    countdown = Countdown(w, outage_s=1035)
    status = countdown.begin()
    if "control" not in sys.argv:
        paused = [next(n for n in w.core if n != status["steerer"]), status["steerer"]]
        for n in paused:
            w.sig(signal.SIGSTOP, n)
            sleep(0.075)
        sleep(40)
        w.sig(signal.SIGCONT, *paused)
    countdown.restore_and_judge()
