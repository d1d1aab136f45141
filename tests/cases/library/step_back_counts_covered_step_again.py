"""Right: a forward step of the wall clock costs half of the step in half-width, reads fail only if
it is over 0.5 s, and a step back changes no span (C25; docs/clocks.md).
Trigger: on a host that is cut off, the wall clock steps forward by 300 ms and then back again. The
agent is paused for a moment, so that the handle sees the first step before it does. The control
has no step back."""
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
    before = w.width("ha1")
    if not 150 <= before < 160:
        print("could not set the scene: the step gave a half-width of", before)
        sys.exit(2)
    if "control" not in sys.argv:
        w.jump("ha1", wall=-300 * MS)
    sleep(2)
    after = w.width("ha1")
    w.handles.clear()
    verdict(
        False,
        (
            f"the half-width was {before} ms after the step forward, and then {after} ms (inf is"
            f" refused); a new handle has {w.width('ha1')} ms"
        ),
        late=after > before + 10,
    )
