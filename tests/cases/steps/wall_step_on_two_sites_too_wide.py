"""Right: with two sites that give time, a forward step of every machine's wall clock costs "only
what it costs each host", so all are under 5 ms again 3 s later (C26, B2; docs/clocks.md "Steps of
the wall clock"). Trigger: two sites of three servers, 16 ms apart; every wall clock steps forward
by 100 ms, all within 30 ms. It is tried up to six times. In the control they step back."""
import os
import time
from time import sleep

from all_step import AllStep
from net import MS, Net, sys, until, verdict

step = (-100 if "control" in sys.argv else 100) * MS
with Net([3, 3], hosts=3, rtt_ms=16, remote=False, burst=0, drift=0.3, seed=os.getpid()) as w:
    w.up()
    w.finish()

    def narrowest(scope):
        return min(max(w.widths(scope).values()) for _ in range(10) if not sleep(0.05))

    before = narrowest("cluster"), narrowest("site")
    if before[0] > 4.8:
        print("could not set the scene: too wide to begin with", before)
        sys.exit(2)
    for tries in range(1, 7):
        steps = AllStep(w, step, apart_s=0.002)
        stepped = time.monotonic()
        sleep(3)
        after = narrowest("cluster"), narrowest("site")
        if after[0] >= 5 or after[1] >= 5:
            break
    else:
        verdict(
            False,
            (
                f"after each of 6 steps, half-widths were back within 3 s: {after[0]} ms in the"
                f" cluster's scope and {after[1]} ms in a site's"
            ),
        )
    steps.check_scene()
    until(lambda: max(w.widths().values()) < 5, 70)
    verdict(
        True,
        (
            f"3 s after step {tries}, hosts were {after[0]} ms wide in the cluster's scope (from"
            f" {before[0]}) and {after[1]} ms in their site's (from {before[1]}); over 5 ms for"
            f" {time.monotonic() - stepped:.0f} s"
        ),
    )
