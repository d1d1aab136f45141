"""Right: every read on a host in sync succeeds (C7), and readers move when a deleted page is made
anew (docs/internals/page.md).
Trigger: handles are opened, and not read yet. The page is deleted, and made anew. Seconds later,
four threads make their first reads through each handle together. In the control the page stays."""

import ctypes
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local import LIB, Clock, cluster, verdict
from world import until

THREADS = 4
together = threading.Barrier(THREADS)


def error_of_read(clock: Clock) -> int:
    return int(LIB.spanclock_now(clock.handle, (ctypes.c_int64 * 2)()))


def read_together(clock: Clock) -> int:
    together.wait()
    return error_of_read(clock)


with cluster() as (_, nodes), ThreadPoolExecutor(THREADS) as pool:
    page = Path(nodes["hosts"][0]["page"])
    clocks = [Clock(page) for _ in range(100)]
    if "control" not in sys.argv:
        page.unlink()
    until(page.exists, 15, "the page is not made anew")
    time.sleep(4)
    if error_of_read(Clock(page)):
        sys.exit(2)
    errors = [e for clock in clocks for e in pool.map(read_together, [clock] * THREADS) if e]
    verdict(errors, f"{len(errors)} of 400 first reads failed, with errors {sorted({*errors})}")
