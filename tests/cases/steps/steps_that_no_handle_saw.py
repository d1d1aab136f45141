"""Right: a forward step of the wall clock raises `latest` by the step at once, and reads need no
running agent (C25, C11).
Trigger: while the agent is down, the wall clock steps back by 1 s. Later the host is frozen for
200 ms, and its wall clock is set right. No handle reads in between; in the control one does."""
from time import sleep

from net import MS, Net, sys, until, verdict

with Net([3], hosts=2, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.kill("ha2")
    until(lambda: w.now("ha2"), 5, "no read")
    w.jump("ha2", wall=-1000 * MS)
    if "control" in sys.argv:
        w.now("ha2")
    sleep(1)
    w.jump("ha2", -200 * MS, -200 * MS, -200 * MS)
    w.jump("ha2", wall=200 * MS)
    first, second = w.now("ha1"), w.now("ha2")
    by = first[0] - second[1] if second else 0
    verdict(by > 0, f"the host reads {max(by, 0) / MS:.0f} ms out of order")
