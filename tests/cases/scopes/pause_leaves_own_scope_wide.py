"""After a majority was paused, spans are as narrow as before at once, in each scope, since all
processes kept running (C38, C7, C6, C57).

Trigger: with default settings, a site's servers are paused for 35 s, and their
scope's steerer wakes 40 ms before the next. In the control they are paused for 1 s."""

import signal
import sys
from time import sleep

from net import Net, verdict

with Net([3], hosts=3, burst=1, remote=False) as w:
    w.up()
    steerer = w.status()["scopes"][0].get("steerer") or w.last["steerer"]
    before = w.widths("site")["a"]
    w.sig(signal.SIGSTOP, *w.core)
    sleep(1 if "control" in sys.argv else 35)
    for n in sorted(w.core, key=lambda n: n != steerer):
        w.sig(signal.SIGCONT, n)
        sleep(0.04)
    sleep(5)
    site, cluster = (
        min((sleep(0.05), w.widths(k)["a"])[1] for _ in range(10)) for k in ("site", "cluster")
    )
    verdict(
        False,
        (
            f"5 s after the pause, the site's scope has {site} ms"
            f" ({before} before), and the cluster's"
            f" {cluster}"
        ),
        late=site > 5,
    )
