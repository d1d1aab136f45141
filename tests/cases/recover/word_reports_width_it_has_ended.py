"""Right: what `recover --down-for` says is left of a width is still there afterwards. Otherwise the
runbook has the operator try a longer duration.
Trigger: a true word after a stop of two minutes, while one server is silent. The command looks at
the servers before all have learnt the new pins. In `control` an earlier word has ended it."""

import sys
from time import monotonic, sleep

from net import MS, Net, until, verdict

with Net([3, 3], remote=False, burst=1, drift=0.1) as w:
    w.up()
    for _ in range(4):
        w.kill(*w.servers, *w.hosts)
        stopped = monotonic() - 120
        for name in [*w.servers, *w.hosts]:
            w.jump(name, *3 * [120_000 * MS])
        w.start(*w.hosts, *w.servers[:-1])
        until(lambda: w.status().get("steerer"), 10, "no steerer")
        sleep(3)
        for _ in range(2 if "control" in sys.argv else 1):
            done = w.cli("recover", "--yes", "--down-for", f"{int(monotonic() - stopped)}s", t=10)
            until(lambda: max(w.widths().values()) < 5, 3, "the word did not narrow the spans")
        if "is left from an outage" in done.stdout:
            verdict(True, f"half-widths are {w.widths()} ms, but it said: {done.stdout}")
    verdict(False, "it told of no width")
