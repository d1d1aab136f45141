"""Right: with two sites that give time, a forward step of every machine's wall clock costs "only
what it costs each host", so all are under 5 ms again 3 s later (C26, B2; docs/clocks.md "Steps of
the wall clock"). Trigger: two sites of three servers, 16 ms apart; every wall clock steps forward
by 100 ms, all within 30 ms. It is tried up to six times. In the control they step back."""
import os
import time
from time import sleep

from all_step import AllStep
from net import MS, Net, raw, sys, until, verdict
from stalls import Stalls

step = (-100 if "control" in sys.argv else 100) * MS
stalls = Stalls()
with Net([3, 3], hosts=3, rtt_ms=16, remote=False, burst=0, drift=0.3, seed=os.getpid()) as w:
    w.up()
    w.finish()

    def narrowest(scope):
        return min(max(w.widths(scope).values()) for _ in range(10) if not sleep(0.05))

    def settled() -> tuple[float, float] | None:
        widths = narrowest("cluster"), narrowest("site")
        return widths if widths[0] <= 4.8 else None

    before = until(settled, 20, "too wide to begin with")
    for tries in range(1, 7):
        steps = AllStep(w, step, apart_s=0.002)
        stepped = time.monotonic()
        sleep(3)
        measured = raw()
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
    steps.check_scene(stalls)
    stalls.check_scene(measured)
    until(lambda: max(w.widths().values()) < 5, 70)
    verdict(
        False,
        (
            f"3 s after step {tries}, hosts were {after[0]} ms wide in the cluster's scope (from"
            f" {before[0]}) and {after[1]} ms in their site's (from {before[1]}); over 5 ms for"
            f" {time.monotonic() - stepped:.0f} s"
        ),
        late=True,
    )
