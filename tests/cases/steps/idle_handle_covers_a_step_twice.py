"""Right: a handle can read whenever a new one can, since a forward step costs its size once (C25).
Trigger: a host is cut off. Its wall clock steps 300 ms forward, and a handle sees that before the
agent does. While the handle is idle, the clock steps back, and then forward and back by 10 ms. The
control leaves out those last two steps."""

import signal
import sys
import time

from net import MS, Net, until, verdict

with Net([3], hosts=1, remote=False, burst=0, direct=True) as w:
    w.up()
    w.finish()
    w.kill(*w.core)
    w.sig(signal.SIGSTOP, "ha1")
    w.jump("ha1", wall=300 * MS)
    w.now("ha1")
    w.sig(signal.SIGCONT, "ha1")
    for step in [-300] if "control" in sys.argv else [-300, 10, -10]:
        time.sleep(0.5)  # the agent looks every 0.3 s
        w.jump("ha1", wall=step * MS)
    time.sleep(0.5)
    idle = w.width("ha1")
    w.handles.clear()
    until(lambda: w.now("ha1"), 1, "the agent missed a step")
    new = w.width("ha1")
    verdict(
        False,
        f"the idle handle's half-width is {idle} ms, and a new one's {new}",
        late=idle > new + 1,
    )
