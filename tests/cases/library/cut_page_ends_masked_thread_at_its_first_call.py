"""Right: no error ends the process, and a thread's first read unblocks SIGBUS (docs/api.md).
Trigger: the page is emptied while the agent is paused. Then a worker starts that blocks all
signals, and makes its first call on the program's handle. In the control it blocks nothing."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from local import cluster, verdict

READER = """
import ctypes, os, signal, sys, threading
from local import LIB, Clock
page, call = sys.argv[1:3]
clock, out = Clock(page), ctypes.create_string_buffer(4096)
assert LIB.spanclock_now(clock.handle, out) == 0
os.truncate(page, 0)
if "control" not in sys.argv:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
words = [clock.handle, *[0] * (call == "scope_name"), out]
worker = threading.Thread(target=getattr(LIB, f"spanclock_{call}"), args=words)
worker.start()
worker.join()
"""

with cluster() as (_, nodes):
    host, ended = nodes["hosts"][0], []
    page = Path(host["page"])
    os.kill(host["pid"], signal.SIGSTOP)
    try:
        for call in "now read read_all now_monotonic now_utc next_id doubtful scope_name".split():
            whole = page.read_bytes()
            reader = subprocess.run([sys.executable, "-c", READER, page, call, *sys.argv[1:]])
            page.write_bytes(whole)
            if reader.returncode > 0:
                sys.exit(2)
            ended += [call] * (reader.returncode == -signal.SIGBUS)
    finally:
        os.kill(host["pid"], signal.SIGCONT)
    verdict(ended, f"these first calls died of SIGBUS: {ended}")
