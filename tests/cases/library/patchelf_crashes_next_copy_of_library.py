"""Right: a process may hold any number of copies of the library, each thread's ids rise across
them, and no error ends the process (L22, L24).
Trigger: libspanclock.so gets a run path from `patchelf --set-rpath`, as conda-build, Nix and
auditwheel do to what they pack. A Python program loads it, and then the wheel. In the control it is
not patched."""

import os
import shutil
import subprocess
import sys

from local import cluster, verdict
from wheels import install

PROGRAM = """
import ctypes, sys
library, handle, first = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), (ctypes.c_int64 * 2)()
assert library.spanclock_open(sys.argv[2].encode(), ctypes.byref(handle)) == 0
assert library.spanclock_next_id(handle, first) == 0
print("libspanclock.so gave an id", flush=True)
import spanclock
spanclock.Clock(sys.argv[2]).next_id()
print("so did the wheel")
"""
patchelf = shutil.which("patchelf")
if not patchelf:
    print("could not set the scene: no patchelf")
    sys.exit(2)
with cluster() as (folder, nodes):
    site, _ = install(folder)
    library = shutil.copy("build/lib/libspanclock.so", folder)
    if "control" not in sys.argv:
        subprocess.run([patchelf, "--set-rpath", "$ORIGIN/../lib", library], check=True)
    done = subprocess.run(
        [sys.executable, "-c", PROGRAM, library, nodes["hosts"][0]["page"]],
        env={**os.environ, "PYTHONPATH": str(site)},
        capture_output=True,
        text=True,
    )
verdict(done.returncode, f"the program exited {done.returncode} after {done.stdout.splitlines()}")
