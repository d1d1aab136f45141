"""Right: a host whose clocks all jumped reports a window through `doubtful` (L12), and readers find
a page that was made anew within about 7 s (L35). Trigger: the page is deleted once. A watchdog
whose handle only calls `doubtful` stays on the deleted page for good, and says "never" after a
later jump. `control`: the page is not deleted."""
import ctypes
import sys
import time

from world import LIB, MS, World, until, verdict

with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(["s1", "s2", "s3"], "a"))
    w.start("s1", "s2", "s3")
    w.host("h1", "a")
    w.healthy()
    page, watchdog, doubt = w.shm / "h1.page", ctypes.c_void_p(), (ctypes.c_int64 * 3)()
    if LIB.spanclock_open(bytes(page), ctypes.byref(watchdog)) or LIB.spanclock_wait_ready(
        watchdog, ctypes.c_int64(5000 * MS)
    ):
        sys.exit(2)

    def watch(seconds):
        for _ in range(seconds * 10):
            error = LIB.spanclock_doubtful(watchdog, doubt)
            time.sleep(0.1)
        return error, doubt[0]

    if sys.argv[1:] != ["control"]:
        page.unlink()
        until(page.exists, 10, "the agent made no new page")
    watch(10)
    w.jump("h1", counters=50 * MS)
    until(lambda: w.doubts("h1"), 10, "the agent did not notice the jump")
    error, count = watch(15)
    verdict(
        error == 0 and count == 0,
        (
            f"15 s after a jump of 50 ms, a handle that reads has {w.doubts('h1')} doubtful"
            f" window(s); the watchdog's handle gives result {error} and count {count}"
        ),
    )
