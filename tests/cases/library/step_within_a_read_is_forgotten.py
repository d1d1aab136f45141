"""Right: a forward step of the wall clock that a handle has seen is covered until the next sync,
though the clock is stepped back again (C25; docs/clocks.md).
Trigger: the agent is paused. The wall clock steps forward while a read goes from one scope to the
next, or while a thread is held at the end of a read, and then back. The control has no step back.
"""

import signal
import subprocess
import sys
from pathlib import Path

from sandbox import ROOT, agent, handle, init, ready, server, sh

source = Path(ROOT, "tests/cases/library/step_within_a_read_is_forgotten.c")
lib = f"{ROOT}/build/lib"
built = sh(f"cc -O1 -I{ROOT}/include {source} -L{lib} -Wl,-rpath,{lib} -lspanclock -ldl -o case")
assert built.returncode == 0, built.stdout
init()
for name in "s1", "s2", "s3":
    server(name)
host = agent()
if not ready(handle()) or sh("spanclock wait --ready --scope site").returncode:
    sys.exit(2)
host.send_signal(signal.SIGSTOP)
sys.exit(subprocess.run(["./case", "/run/spanclock/page", *sys.argv[1:]]).returncode)
