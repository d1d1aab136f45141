"""Right: the cluster comes back by itself while three hosts have kept the time (C37), and `status`
doesn't say that none can be reached. Trigger: site b's servers are cut off from site a's, which
then lose the time by a wall step. All hosts are in b, and reach both sites. The control stops b's
servers, where the trigger only cuts them off."""
from time import sleep

from net import MS, Net, sys, until, verdict

with Net([3, 2], hosts=[0, 4], remote=False, burst=0, drift=0.1) as w:
    w.up()
    site = ["a1", "a2", "a3"]
    if "control" in sys.argv:
        w.kill("b1", "b2")
    else:
        w.cut(["b1", "b2"], site)
    sleep(3)
    for name in site:
        w.jump(name, wall=1000 * MS)
    sleep(1)
    frames = len(w.events("frame_committed"))
    if until(lambda: len(w.events("frame_committed")) > frames + 5, 15):
        verdict(False, "frames come again")
    said = w.cli("status").stdout.split("\nSITE")[0]
    verdict(True, f"no frame in 15 s, beside hosts of {w.widths()} ms. Status says:\n{said}")
