"""Right: with two sites that give time, a forward step of every machine's wall clock costs "only
what it costs each host"; only with one such site does it end the era (C26, C27; docs/clocks.md).
Trigger: two sites of two servers; every wall clock steps forward by 2 s, all within 30 ms. It is a
race, so it is tried for up to 100 s. In the control they step back."""
import os
import time
from time import sleep

from all_step import AllStep
from net import MS, Net, sys, until, verdict
from stalls import Stalls

control, stalls = "control" in sys.argv, Stalls()
step = (-2000 if control else 2000) * MS
with Net([2, 2], hosts=3, rtt_ms=2, remote=False, burst=0, drift=0.3, seed=os.getpid()) as w:
    w.up()
    w.finish()
    end = time.monotonic() + (20 if control else 100)
    tries = 0
    while time.monotonic() < end:
        steps = AllStep(w, step, apart_s=0.0025)
        tries += 1
        sleep(0.7 + w.R.random() / 10)
        if not until(lambda: any(w.now(h) for h in w.hosts), 10):
            steps.check_scene(stalls)
            said = w.cli("status").stdout
            print(
                *[
                    line
                    for line in said.splitlines()
                    if line.startswith(("WAITING", "  left", "a1", "a2", "b1", "b2"))
                ],
                sep="\n",
            )
            verdict(
                True,
                f"10 s after step {tries}, every host refuses reads"
                + (", and `status` counts down to a new era" if "a new era begins" in said else ""),
            )
    verdict(False, f"hosts read again after each of {tries} steps")
