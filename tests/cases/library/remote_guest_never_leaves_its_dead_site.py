"""Right: a remote read "costs a round trip to two servers" (docs/api.md; L31), and succeeds once
two working servers have been in reach for 3 s (docs/guarantees.md, "When spans are narrow").
Trigger: programs in a site with no servers read the nearest site, 40 ms away, with a timeout of 70
ms. That site loses its servers, and two others are 44 ms away. In the control the timeout is 300
ms."""

import ctypes
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from net import LIB, MS, Net, until, verdict

timeout_ms = 300 if sys.argv[1:] == ["control"] else 70
with Net([2, 2, 2, 0], hosts=0, remote=False, drift=0.5) as net:
    net.start(*net.core)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")
    net.link(["rd"], net.insite("a"), 0, 20_000)
    net.link(["rd"], net.insite("b") + net.insite("c"), 0, 22_000)

    def opened():
        handle, config = ctypes.c_void_p(), bytes(net.D / "c/hosts/d/remote.toml")
        assert LIB.spanclock_remote_open(config, ctypes.byref(handle), None, ctypes.c_uint64()) == 0
        return handle

    def reads(handle, ms=timeout_ms):
        span = (ctypes.c_int64 * 2)()
        return LIB.spanclock_remote_now(handle, ctypes.c_int64(ms * MS), span) == 0

    def settles(handle):
        return reads(handle, 5000) and sum(reads(handle) for _ in range(40)) > 30

    def first_read(handle):
        began = time.monotonic()
        return until(lambda: reads(handle) and time.monotonic() - began, 20)

    handles = [opened() for _ in range(8)]
    with ThreadPoolExecutor(len(handles)) as pool:
        until(lambda: all(list(pool.map(settles, handles))), 20, "no remote reads")
        net.kill("a1", "a2")
        took = list(pool.map(first_read, handles))
        stuck = [handle for handle, seconds in zip(handles, took) if not seconds]
        freed = sum(pool.map(settles, stuck))
    slowest = max(filter(None, took), default=0)
    verdict(
        stuck,
        f"{len(stuck)} of {len(handles)} handles made no read in the 20 s after the loss, and the"
        f" others took up to {slowest:.1f} s; after one read with a"
        f" timeout of 5 s, {freed} of those"
        f" read within {timeout_ms} ms",
        late=slowest > 3,
    )
