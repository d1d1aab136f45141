"""Right: while a site has no servers, remote reads take the cluster's time from another site
(docs/api.md, "Remote reads"; L31), within 3 s (docs/guarantees.md, "When spans are narrow").
Once the dead servers are replaced, every handle reads.
Trigger: programs start while their site's servers are down. The other sites are 66 ms away, and the
timeout is 150 ms. In the control they have started, and read, before the servers died."""

import ctypes
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from net import LIB, MS, Net, until, verdict

control = sys.argv[1:] == ["control"]
spares = dict.fromkeys(["a4", "a5", "a6"], "a")
with Net([3, 2, 2], hosts=0, remote=False, drift=0.5, rtt_ms=66, spares=spares) as net:
    net.start(*net.core)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")

    def opened():
        handle, config = ctypes.c_void_p(), bytes(net.D / "c/hosts/a/remote.toml")
        assert LIB.spanclock_remote_open(config, ctypes.byref(handle), None, ctypes.c_uint64()) == 0
        return handle

    def reads(handle, ms=150):
        span = (ctypes.c_int64 * 2)()
        return LIB.spanclock_remote_now(handle, ctypes.c_int64(ms * MS), span) == 0

    def first_read(n):
        time.sleep(n / 20)
        began = time.monotonic()
        return until(lambda: reads(handles[n]) and time.monotonic() - began, 20)

    handles = [opened() for _ in range(40)]
    if control:
        until(lambda: all([reads(handle) for handle in 12 * handles]), 20, "no remote reads")
    net.kill("a1", "a2", "a3")
    time.sleep(3)
    with ThreadPoolExecutor(len(handles)) as pool:
        took = list(pool.map(first_read, range(len(handles))))
    stuck = [handle for handle, seconds in zip(handles, took) if not seconds]
    still = 0
    if stuck:
        net.start(*spares)
        for verb, name in zip(3 * ["remove", "add"], ["a1", "a4", "a2", "a5", "a3", "a6"]):
            until(lambda: net.member(verb, name) == 0, 20, f"can't {verb} {name}")
        until(net.whole, 30, "no healthy cluster")
        time.sleep(3)
        with ThreadPoolExecutor(len(stuck)) as pool:
            still = sum(pool.map(lambda one: not any(reads(one) for _ in range(60)), stuck))
    freed = sum(reads(one, 5000) and sum(reads(one) for _ in range(10)) > 5 for one in stuck)
    slowest = max(filter(None, took), default=0)
    verdict(
        stuck,
        f"{len(stuck)} of {len(handles)} handles made no read in 20 s, and the others took up to"
        f" {slowest:.1f} s; {still} stay stuck once the site's servers are replaced; one read with"
        f" a timeout of 5 s frees {freed}",
        late=slowest > 3,
    )
