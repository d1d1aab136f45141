"""Right: with right wall clocks and true words, a new era begins above all earlier reads (C4, B1).
Trigger: the servers' processes are stopped for three days, which pass by advancing all clocks.
Their oscillators are 90 ppm fast meanwhile, which is within the bound. After a true `--down-for
72h`, time resumes by the oscillators, ahead of every wall clock. Then all machines lose power, and
the servers are restored from a backup from before the stop. In the control the oscillators are
exact."""
import signal
import sys
import time
from time import sleep

from net import Net, until, verdict

STOP = 72 * 3600 * 10**9
GAIN = 0 if "control" in sys.argv else STOP * 90 // 10**6
with Net([3], hosts=3, burst=5, drift=0, remote=False) as w:

    def recover(*words):
        w.start(*w.core, *w.hosts)
        until(
            lambda: (st := w.status()).get("steerer") and st["waits"], 20, "the servers don't wait"
        )
        if w.admin("recover", "--yes", *words, t=15):
            until(lambda: False, 0, w.said)

    w.up()
    backup = {n: w.state(n).read_bytes() for n in w.core}
    w.kill(*w.core)
    w.sig(signal.SIGSTOP, *w.hosts)
    for n in w.core + w.hosts:
        w.jump(n, STOP + GAIN, STOP + GAIN, STOP)
    w.sig(signal.SIGCONT, *w.hosts)
    recover("--down-for", "72h")
    span = until(lambda: w.now("ha1"), 20, "no time after the word")
    lead = (span[0] - time.time_ns() - STOP) / 1e9
    sleep(2)
    before = len(w.bad("order"))

    w.off(*w.core, *w.hosts)
    for n in w.core:
        w.disk(n, backup[n])
    recover("--no-host-survived")
    until(lambda: w.now("ha1"), 70, "no era after the restore")
    sleep(1)
    seen = w.finish()
    verdict(
        seen["order"],
        f"time resumed {lead:.1f} s ahead of the date, with {before} reads out of order; "
        "after the restore "
        f"{seen['order']} were, by up to {seen['max_order_ms'] / 1000:.1f} s",
    )
