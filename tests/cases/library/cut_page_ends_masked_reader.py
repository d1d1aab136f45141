"""Right: no error ends the process (docs/api.md).
Trigger: the page is emptied under a program that blocks SIGBUS. The control blocks nothing."""

import subprocess
import sys

from local import cluster, verdict

READER = """
import ctypes, os, signal, sys
from local import LIB, Clock
page, span = sys.argv[1], (ctypes.c_int64 * 2)()
clock = Clock(page)
if "READS_FIRST" in os.environ:
    LIB.spanclock_now(clock.handle, span)
if sys.argv[2:] != ["control"]:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGBUS])
for _ in range(20):
    os.truncate(page, 0)
    LIB.spanclock_now(clock.handle, span)
"""

with cluster() as (_, nodes):
    reader = subprocess.run(
        [sys.executable, "-c", READER, nodes["hosts"][0]["page"], *sys.argv[1:]]
    )
    if reader.returncode > 0:
        sys.exit(2)
    verdict(reader.returncode, f"the reader's exit status is {reader.returncode}")
