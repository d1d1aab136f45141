"""Right: with two sites that give time, a forward step of the wall clocks of "every machine within
250 ms" costs "only what it costs each host" (C26; docs/clocks.md).
Trigger: two sites of two servers, 16 ms apart. One server of each site is stepped by 2 s, and 220
ms later all other machines are. It is tried up to 12 times. The control leaves 20 ms between."""
import os
from time import sleep

from net import MS, Net, raw, sys, until, verdict

gap = 0.02 if "control" in sys.argv else float(os.environ.get("GAP_S", 0.22))
with Net([2, 2], hosts=3, rtt_ms=16, remote=False, burst=0, drift=0.3, seed=os.getpid()) as w:
    w.up()
    w.finish()
    for attempt in range(1, 13):
        began = raw()
        for n in ("a1", "b1"):
            w.jump(n, wall=2000 * MS)
        sleep(gap)
        for n in ("a2", "b2", *w.hosts):
            w.jump(n, wall=2000 * MS)
        took = (raw() - began) / MS
        sleep(1 + w.R.random() / 10)
        if until(lambda: all(w.now(h) for h in w.hosts), 10):
            continue
        if took >= 250:
            print(f"could not set the scene: the steps took {took:.0f} ms")
            sys.exit(2)
        said = w.cli("status").stdout
        print(said)
        verdict(
            True,
            f"try {attempt}: all steps came within {took:.0f} ms; 10 s later the half-widths are"
            f" {w.widths()} ms (inf: refused)"
            + (", and `status` counts down to a new era" if "a new era begins" in said else ""),
        )
    verdict(False, "hosts read again after each of 12 steps")
