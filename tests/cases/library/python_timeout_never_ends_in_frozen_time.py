"""On a fake clock, "timeouts are real time" (docs/testing.md).
Right: a wait for a time that never comes raises Timeout after its 0.2 s, also in a test that has
frozen Python's own clocks, as libraries for testing with dates do. The trigger is a
`time.monotonic` that stands still. `control` leaves it alone."""

import sys
import threading
import time
from unittest import mock

from local import cluster, verdict
from wheels import install

with cluster() as (folder, nodes):
    sys.path.insert(0, str(install(folder, library="build/lib")[0]))
    import spanclock

    clock, timed_out = spanclock.FakeClock(time_ns=10**6, half_width_ns=1000), threading.Event()

    def test():
        try:
            clock.wait_past(clock.next_id().time_ns, timeout=0.2)
        except spanclock.Timeout:
            timed_out.set()

    with mock.patch("time.monotonic", time.monotonic if "control" in sys.argv else lambda: 1000.0):
        threading.Thread(target=test, daemon=True).start()
        ended = timed_out.wait(10)
verdict(not ended, "a wait of 0.2 s " + ("timed out" if ended else "had not ended after 10 s"))
