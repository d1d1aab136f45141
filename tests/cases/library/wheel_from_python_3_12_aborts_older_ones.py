"""Right: the wheel needs Python 3.9 or later, the same architecture and the same or a later glibc
(L39, L56), and the library never ends the process (L13).
Trigger: the wheel is built where Python is 3.12, as on Ubuntu 24.04. It is tagged cp39-abi3, so pip
installs it on Python 3.9 to 3.11. There every call that returns None drops a reference to None, and
after some thousands of `writer.end` the interpreter aborts. `control`: the Python that runs it
builds it.
Needs a Python 3.12 with its headers, pip, setuptools and wheel: `python3.12`, or $PYTHON312. The
case itself must run on 3.11 or older. The wheel also runs on the builder, and on $PYTHON39."""

import os
import shutil
import subprocess
import sys

from wheels import install
from local import cluster, verdict

PROGRAM = """
import _thread, operator, signal, sys, spanclock
writer = spanclock.Writer(spanclock.Clock(sys.argv[1]))
signal.signal(signal.SIGINT, signal.default_int_handler)
try:  # each Python drops an interrupted call's result in its own way
    max(map(operator.methodcaller("__call__"), (_thread.interrupt_main, writer.begin)), key=bool)
except KeyboardInterrupt:
    first = writer.begin()
writer.end(first)
for count in range(1, 200_001):
    writer.end(writer.begin())
    if count % 100 == 0:
        print(count, flush=True)
spanclock.Clock(sys.argv[1]).wait_past(first.time_ns + 10**8)
assert writer.watermark() > first.time_ns
"""
newer = os.environ.get("PYTHON312") or shutil.which("python3.12")
builder = sys.executable if "control" in sys.argv else newer
if not builder or sys.version_info >= (3, 12):
    print("could not set the scene: it needs Python 3.12 to build, and an older one to run")
    sys.exit(2)
with cluster() as (folder, nodes):
    site, name = install(folder, builder)
    if "-cp39-abi3-" not in name and "control" not in sys.argv:
        verdict(False, f"{name} is not offered to older Pythons")
    for python in sys.executable, builder, os.environ["PYTHON39"]:
        done = subprocess.run(
            [python, "-c", PROGRAM, nodes["hosts"][0]["page"]],
            env={**os.environ, "PYTHONPATH": str(site)},
            capture_output=True,
            text=True,
        )
        if done.returncode:
            break
verdict(
    done.returncode,
    f"{name} on {python}: exit {done.returncode} after {['0', *done.stdout.split()][-1]} events. "
    + done.stderr.replace("Traceback", "")[:400],
)
