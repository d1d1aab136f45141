"""Right: sound hosts' reads stay in order while every server's oscillator is sound (B1).
docs/guarantees.md names this as an exposure.
Trigger: in a site of three servers and three hosts, two hosts' clocks jump 2 ms as NTP steps the
servers' wall clocks by 20 ms; or by the two figures in JUMP_MS and STEP_MS. The control leaves the
servers' wall clocks alone."""
import os
from time import sleep

from net import MS, Net, raw, sys, verdict

control = "control" in sys.argv
jump, step = (int(float(os.environ.get(k, v)) * MS) for k, v in (("JUMP_MS", 2), ("STEP_MS", 20)))
with Net([3], hosts=[4], remote=False, burst=0, drift=0.3) as w:
    for n in [*w.core, *w.hosts]:
        w.rate(n, -90 if n == "ha4" else 90)  # within oscillator_ppm
    # its page goes on, by its own sound clocks
    w.up()
    w.finish()
    w.kill("ha4")
    if not control:
        for n in w.core:
            w.jump(n, wall=step)
    for h in ("ha1", "ha2"):
        w.jump(h, jump, jump, jump)
    began = raw()
    worst = last = 0
    while raw() - began < 12 * 10**9:
        for x, y in (("ha3", "ha4"), ("ha4", "ha3")):
            first, second = w.now(x), w.now(y)
            if first and second and second[1] < first[0]:
                last, worst = raw() - began, max(worst, first[0] - second[1])
        sleep(0.002)
    print(
        "doubtful windows:",
        {h: w.doubts(h) for h in w.hosts[:3]},
        "half-widths:",
        {h: w.width(h) for h in w.hosts},
    )
    verdict(
        worst,
        (
            f"two sound hosts read out of order by up to {worst / MS:.2f} ms, until"
            f" {last / 1e9:.1f} s after the step"
        ),
    )
