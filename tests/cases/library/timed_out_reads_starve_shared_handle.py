"""Right: when its site is lost, a remote handle settles on another, and a read of UTC then costs a
round trip, whatever other threads read on that handle (L31; docs/api.md, "Remote reads").
Trigger: meanwhile another thread asks that handle for the site's time, with a short timeout. In the
control it has a handle of its own. There are no references, so an answer is NO_UTC."""
import ctypes
import sys
import threading
from time import monotonic, sleep

from net import LIB, MS, Net, verdict

TIMEOUT = 4


def open_site(n):
    handle, config = ctypes.c_void_p(), bytes(n.D / "c/hosts/a/remote.toml")
    if LIB.spanclock_remote_open_scope(config, b"site", ctypes.byref(handle), None, 0):
        sys.exit(2)
    return handle


def reads(call, handle, timeout_ms, seconds):
    errors, end = [], monotonic() + seconds
    while monotonic() < end:
        errors.append(call(handle, ctypes.c_int64(timeout_ms * MS), (ctypes.c_int64 * 2)()))
        sleep(0.01)
    return errors


with Net([3, 3], hosts=1, remote=False, burst=0, rtt_ms=30) as n:
    n.up()
    n.finish()
    shared = open_site(n)
    other = open_site(n) if "control" in sys.argv else shared
    thread = threading.Thread(target=reads, args=(LIB.spanclock_remote_now, other, 20, 15))
    thread.start()
    reads(LIB.spanclock_remote_now_utc, shared, 1000, 2)
    n.cut(["ra"], ["a1", "a2", "a3"])
    reads(LIB.spanclock_remote_now_utc, shared, 90, 4)
    errors = reads(LIB.spanclock_remote_now_utc, shared, 90, 8)
    thread.join()
    late = errors.count(TIMEOUT)
    verdict(
        False,
        f"from 4 s after the cut, {late} of {len(errors)} reads timed out in three round trips",
        late=2 * late > len(errors),
    )
