"""Right: no id stays in flight when a signal's handler raises as it is begun (docs/streams.md).
Trigger: Python 3.9, and `held, span = writer.begin_span()` under a time limit by SIGALRM. The
program ends every id that reached `held`, which is a local, and then a global's attribute. The
control calls `begin`."""
import os
import subprocess
import sys

from local import cluster, verdict
from wheels import install

PROGRAM = """
import contextlib, signal, sys, time, spanclock
def on_alarm(*_):
    raise TimeoutError
def job(writer):
    held = None
    with contextlib.suppress(TimeoutError):
        signal.setitimer(signal.ITIMER_REAL, 0.001)
        while True:
            BEGIN
            writer.end(held)
            held = None
    if held is not None:
        with contextlib.suppress(spanclock.InvalidArgument):
            writer.end(held)
signal.signal(signal.SIGALRM, on_alarm)
clock = spanclock.Clock(sys.argv[1])
writers = [spanclock.Writer(clock) for _ in range(2000)]
for writer in writers:
    job(writer)
time.sleep(1)
print(sum(clock.now().earliest_ns - writer.watermark() > 5e8 for writer in writers))
""".replace(
    "BEGIN", "held = writer.begin()" if "control" in sys.argv else "held, _ = writer.begin_span()"
)
with cluster() as (folder, nodes):
    stuck, environment = 0, {"PYTHONPATH": install(folder)[0]}
    for program in (PROGRAM, PROGRAM.replace("held", "job.held")):
        words = [os.environ["PYTHON39"], "-c", program, nodes["hosts"][0]["page"]]
        stuck += int(subprocess.check_output(words, env=environment))
verdict(stuck, f"after one time limit each, {stuck} of 4000 watermarks stand still")
