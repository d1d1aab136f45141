"""A writer's watermark rises once every id that it gave has been ended (docs/streams.md).
Right: that holds in a Python program that gives each job a time limit with a signal, whose handler
raises. The program ends every id that `begin` returned to it, also when the exception comes between
two of its own statements. The trigger is a signal that arrives while `begin` runs; Ctrl-C that the
program survives is the same. `control` has the handler set a flag, and not raise."""

import signal
import sys
import time

from local import cluster, verdict
from wheels import install


class OutOfTime(Exception):
    pass


def on_alarm(*_):
    global over
    over = True
    if "control" not in sys.argv:
        raise OutOfTime


with cluster() as (folder, nodes):
    sys.path.insert(0, str(install(folder, library="build/lib")[0]))
    import spanclock

    clock = spanclock.Clock(nodes["hosts"][0]["page"])
    signal.signal(signal.SIGALRM, on_alarm)
    writers = [spanclock.Writer(clock) for _ in range(200)]
    for writer in writers:  # one job each, so that the jobs can be counted
        over, held = False, None
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.002)
            while not over:
                held = writer.begin()
                str(held)
                writer.end(held)
                held = None
        except OutOfTime:
            pass
        try:
            if held is not None:
                writer.end(held)
        except spanclock.InvalidArgument:
            pass  # it was ended just before the signal
    time.sleep(1)
    stuck = sum(clock.now().earliest_ns - writer.watermark() > 5e8 for writer in writers)
verdict(stuck, f"after one time limit each, {stuck} of {len(writers)} watermarks stand still")
