"""Right: while nobody steers, reads go on for 12 minutes (docs/guarantees.md, promise 3). A remote
read waits 0.3 s for silent servers only in an unmasked site (docs/api.md, "Remote reads"; L31,
L83).
Trigger: floors are declared between a site with no servers and the others. Most servers are lost,
but one site keeps all three. Programs read every 1.5 s, with a timeout of 200 ms. The control has
the same loss, and no floors."""

import ctypes
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from net import LIB, MS, Net, until, verdict

floors = [] if sys.argv[1:] == ["control"] else [f"--floor={site},d,0.3" for site in "abc"]
with Net([3, 2, 2, 0], hosts=0, remote=False, drift=0.5, flags=floors) as net:
    net.start(*net.core)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")

    def opened():
        handle, config = ctypes.c_void_p(), bytes(net.D / "c/hosts/d/remote.toml")
        assert LIB.spanclock_remote_open(config, ctypes.byref(handle), None, ctypes.c_uint64()) == 0
        return handle

    def fails(handle, ms=200):
        span = (ctypes.c_int64 * 2)()
        return LIB.spanclock_remote_now(handle, ctypes.c_int64(ms * MS), span) != 0

    def program(handle):
        return sum((time.sleep(1.5), fails(handle))[1] for _ in range(10))

    handles = [opened() for _ in range(4)]
    until(lambda: not any([fails(handle) for handle in 20 * handles]), 20, "no remote reads")
    net.kill("b1", "b2", "c1", "c2")
    time.sleep(2)
    until(lambda: not any([fails(handle, 3000) for handle in handles]), 20, "no patient reads")
    with ThreadPoolExecutor(len(handles)) as pool:
        failed = sum(pool.map(program, handles))
    verdict(failed > 20, f"{failed} of 40 reads timed out, beside three servers that give the time")
