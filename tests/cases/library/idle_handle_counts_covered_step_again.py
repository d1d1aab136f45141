"""Right: a forward step of the wall clock costs half of the step in half-width, reads fail only if
it is over 0.5 s, and a step back changes no span (C25).
Trigger: on a host that is cut off, the wall clock steps forward by 300 ms, and a handle reads once
before the agent has covered that. It next reads after a step back. The control has no step back."""
import signal
import sys
from time import sleep

from net import MS, Net, verdict

with Net([3], hosts=1, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.cut(["ha1"])
    sleep(1)
    w.sig(signal.SIGSTOP, "ha1")
    w.jump("ha1", wall=300 * MS)
    w.now("ha1")
    w.sig(signal.SIGCONT, "ha1")
    sleep(2)
    if "control" not in sys.argv:
        w.jump("ha1", wall=-300 * MS)
    sleep(2)
    old = w.width("ha1")
    w.handles.clear()
    new = w.width("ha1")
    verdict(
        False,
        f"the handle has {old} ms (inf is refused), and a new one {new} ms",
        late=old > new + 10,
    )
