"""Right: a remote read whose own site is out of reach asks another, within a second if that is 2 ms
away, whatever else the handle has been asked (C5, C18, L31).
Trigger: ten threads share a handle, and mix reads of 1 s with some whose timeouts are too short for
the round trip. The control gives those 200 ms."""

import ctypes
import random
import threading
import time

from net import LIB, MS, Net, sys, until, verdict

SHORT = [200] if "control" in sys.argv else [0, 1, 5, 50]
with Net([3, 3], hosts=[1, 1], burst=0, remote=False) as w:
    w.up()
    w.finish()
    handle = ctypes.c_void_p()
    LIB.spanclock_remote_open(bytes(w.D / "c/hosts/a/remote.toml"), ctypes.byref(handle), None, 0)

    def reads(timeout_ms: int) -> bool:
        span = (ctypes.c_int64 * 2)()
        return not LIB.spanclock_remote_now(handle, ctypes.c_int64(timeout_ms * MS), span)

    until(lambda: reads(1000), 10, "no read before the cut")
    w.cut(["ra"], ["a1", "a2", "a3"])
    until(lambda: all(reads(1000) for _ in range(20)), 10, "the handle found no other site")
    results, end = [], time.monotonic() + 15

    def mix() -> None:
        while time.monotonic() < end:
            for timeout_ms in random.choices(SHORT, k=random.randrange(8)):
                reads(timeout_ms)
                time.sleep(random.uniform(0, 0.04))
            results.append(reads(1000))

    threads = [threading.Thread(target=mix) for _ in range(10)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    failed = results.count(False)
    verdict(False, f"{failed} of {len(results)} reads with a timeout of 1 s failed", late=failed)
