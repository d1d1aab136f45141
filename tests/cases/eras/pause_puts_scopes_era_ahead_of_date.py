"""No era begins ahead of the date while the wall clocks are right (C59).

Trigger: a site's machines are paused for longer than a span can be read, and the scope's steerer
wakes first. If the length of the pause were saved as the scope's lead over the wall clocks, its
next era would begin so far ahead of the date.

Settings are the defaults. All clocks move on together in the pause, which stands for one of 1,000
s. In the control the pause is as short as it is."""

import signal
import sys
import time
from time import sleep

from net import Net, until, verdict

PAUSE = 0 if "control" in sys.argv else 1000 * 10**9
with Net([2], hosts=3, burst=1, remote=False, drift=0) as w:
    w.up()
    steerer = w.status()["scopes"][0].get("steerer")
    everyone = sorted(w.core + w.hosts, key=lambda n: n != steerer)
    for pauses in range(1, 5):
        w.sig(signal.SIGSTOP, *everyone)
        sleep(0.1)
        for n in everyone:
            w.jump(n, PAUSE, PAUSE, PAUSE)
        w.sig(signal.SIGCONT, *everyone)
        sleep(4)
        w.off(*everyone)
        w.start(*everyone)
        until(
            lambda: (st := w.status()).get("steerer") and st["waits"], 20, "the servers don't wait"
        )
        w.admin("recover", "--yes", "--no-host-survived", "--trust-wall-clocks", t=15)
        leads = {
            k: round(
                (until(lambda: w.now("ha1", k), 15, w.said)[0] - time.time_ns() - pauses * PAUSE)
                / 1e9,
                1,
            )
            for k in ("cluster", "site")
        }
        if max(leads.values()) > 2:
            break
        sleep(2)
    verdict(
        max(leads.values()) > 2,
        f"seconds by which the new eras lead the date, after pause {pauses}: {leads}",
    )
