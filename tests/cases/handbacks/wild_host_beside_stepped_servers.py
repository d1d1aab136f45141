"""Right: a host whose clocks all jumped reads wrongly only until it next syncs, and then reports a
doubtful window (C28; docs/guarantees.md "Further promises" and "Exposures"). Trigger: in a site of
three servers and three hosts, one host's clocks jump 50 ms as NTP steps the servers' wall clocks by
400 ms. The control leaves the servers' wall clocks alone."""
import subprocess as sp
from time import sleep

from net import MS, B, Net, raw, sys, verdict

control = "control" in sys.argv


def syncs(w, h):
    text = sp.run(
        [B + "spanclock", "metrics", "--page", w.M / f"{h}.page"], capture_output=True, text=True
    ).stdout
    return next(
        int(float(line.split()[-1]))
        for line in text.splitlines()
        if "syncs_total" in line and line[0] != "#"
    )


with Net([3], hosts=3, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    if not control:
        for n in w.core:
            w.jump(n, wall=400 * MS)
    w.jump("ha1", 50 * MS, 50 * MS, 50 * MS)
    began = raw()
    sleep(1)
    synced = syncs(w, "ha1")
    last = worst = 0
    while raw() - began < (90 if last else 6) * 10**9 and (
        not last or raw() - began - last < 3 * 10**9
    ):
        first, second = w.now("ha1"), w.now("ha2")
        if first and second and second[1] < first[0]:
            last, worst = raw() - began, max(worst, first[0] - second[1])
            since = syncs(w, "ha1") - synced
        sleep(0.2)
    windows = w.doubts("ha1")
    if last:
        print(
            f"ha1 synced {since} times while it was wrong; its half-width is now"
            f" {w.width('ha1')} ms"
        )
    verdict(
        last or not windows,
        (
            f"the host read out of order for {last / 1e9:.0f} s past its next sync, by up to"
            f" {worst / MS:.0f} ms, and reports {windows} doubtful windows"
        ),
    )
