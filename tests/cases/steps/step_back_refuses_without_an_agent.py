"""Right: reads need no running agent (C11), and a small step back of the wall clock costs nothing.
Trigger: a host's agent is stopped, and its wall clock steps back by 1 ms. The control has no step.
"""

from time import sleep

from net import MS, Net, sys, until, verdict

with Net([3], hosts=1, remote=False, burst=0, direct=True) as w:
    w.up()
    w.finish()
    w.kill("ha1")
    sleep(0.5)  # a step within 0.4 s of the agent's last look counts as seen
    until(lambda: w.now("ha1"), 5, "no read before the step")
    if "control" not in sys.argv:
        w.jump("ha1", wall=-1 * MS)
    read = w.now("ha1")
    verdict(not read, "the host reads on" if read else "the host's reads are refused")
