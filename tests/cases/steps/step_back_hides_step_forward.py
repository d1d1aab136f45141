"""Right: a forward step of the wall clock raises `latest` by the step at once, so a frozen host is
right again once its wall clock is stepped; reads need no running agent (C25, C28, C11;
docs/clocks.md). Trigger: while the agent is down, NTP steps the wall clock back by 1 s; later the
host is frozen for 200 ms, and its wall clock is set right. The control has no step back."""
from time import sleep

from net import MS, Net, sys, until, verdict

control = "control" in sys.argv
with Net([3], hosts=2, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.kill("ha2")
    if not control:
        w.jump("ha2", wall=-1000 * MS)
    until(lambda: w.now("ha2"), 1, "no read")
    sleep(1)
    w.now("ha2")
    w.jump("ha2", -200 * MS, -200 * MS, -200 * MS)
    w.jump("ha2", wall=200 * MS)
    sleep(1)
    first, second = w.now("ha1"), w.now("ha2")
    by = first[0] - second[1] if second else 0
    verdict(
        by > 0,
        (
            f"1 s after its wall clock was set right, the host reads {max(by, 0) / MS:.0f} ms out"
            f" of order, at a half-width of {w.width('ha2')} ms"
        ),
    )
