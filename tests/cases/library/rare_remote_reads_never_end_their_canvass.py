"""Right: a remote handle keeps its progress at any timeout and any rate of calls, so "any timeout
that allows a round trip succeeds in the end" (docs/api.md).
Trigger: site a loses its three servers. Site b's two work on, as does c's, which is unmasked.
Programs in a and in c read every 1.2 s, with a timeout of 200 ms, which is 20 round trips. A
canvass of the silent takes 0.3 s, and so no one call can end it. `control`: every 0.5 s."""

import ctypes
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from net import LIB, MS, Net, until, verdict

PAUSE_S, CALLS = 0.5 if "control" in sys.argv else 1.2, 20
with Net([3, 2, 1], hosts=0, remote=False, drift=0.5, rtt_ms=10) as net:
    net.link(net.insite("a"), net.insite("b"), 0, 7000)  # c is the nearer to a
    net.start(*net.core)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")

    def reads(handle, ms):
        span = (ctypes.c_int64 * 2)()
        return LIB.spanclock_remote_now(handle, ctypes.c_int64(ms * MS), span) == 0

    def opened(site):
        handle, config = ctypes.c_void_p(), bytes(net.D / f"c/hosts/{site}/remote.toml")
        assert LIB.spanclock_remote_open(config, ctypes.byref(handle), None, ctypes.c_uint64()) == 0
        until(lambda: reads(handle, 1000), 10, "no remote read")
        return handle

    def successes(handle):
        return sum(time.sleep(PAUSE_S) or reads(handle, 200) for _ in range(CALLS))

    handles = [opened(site) for site in "abc"]
    net.kill("a1", "a2", "a3")
    with ThreadPoolExecutor(3) as pool:
        counts = dict(zip("abc", pool.map(successes, handles)))
    verdict(0 in counts.values(), f"of {CALLS} calls in each site, these succeeded: {counts}")
