"""Right: in Python a remote read succeeds within its timeout if the same read in C does (L31, L39).
Trigger: the servers are a round trip of 450 ms away, as over a satellite or a queue. In the control
it is 50 ms."""
import ctypes
import shutil
import subprocess
import sys
import sysconfig
import time

from net import LIB, ROOT, Net, verdict

PROGRAM = """
import spanclock
try:
    spanclock.RemoteClock("c/hosts/a/remote.toml").now(20)
except spanclock.Timeout:
    raise SystemExit(9)
"""

with Net([3], hosts=1, remote=False, burst=0) as n:
    lib = ROOT / "build/lib"
    shutil.copytree(ROOT / "bindings/python/spanclock", n.D / "spanclock")
    flags = [f"-I{ROOT}/include", "-I" + sysconfig.get_paths()["include"], f"-L{lib}"]
    flags += [f"-Wl,-rpath,{lib}", "-lspanclock", "-o", n.D / "spanclock/_native.abi3.so"]
    if subprocess.call(["cc", "-shared", "-fPIC", ROOT / "bindings/python/native.c", *flags]):
        sys.exit(2)
    n.up()
    n.finish()
    n.link(["ra"], n.core, 0, 25_000 if "control" in sys.argv else 225_000)
    handle, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
    LIB.spanclock_remote_open(bytes(n.D / "c/hosts/a/remote.toml"), ctypes.byref(handle), None, 0)
    began = time.monotonic()
    if LIB.spanclock_remote_now(handle, ctypes.c_int64(20 * 10**9), span):
        print("could not set the scene: the read failed in C too")
        sys.exit(2)
    between = time.monotonic()
    status = subprocess.call([sys.executable, "-c", PROGRAM], cwd=n.D, timeout=40)
    if status not in (0, 9):
        sys.exit(2)
    verdict(
        status,
        f"C read in {between - began:.1f} s, with a half-width of {(span[1] - span[0]) / 2e6:.1f}"
        f" ms; Python {'timed out' if status else 'read'} in {time.monotonic() - between:.1f} s",
    )
