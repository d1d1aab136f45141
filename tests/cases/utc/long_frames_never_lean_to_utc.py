"""Right: while most references agree, cluster time leans toward UTC at 0.05 ms a second or more,
and not toward the servers' wall clocks (U3).
Trigger: `frame_ms` is 3000, and nothing fails. The wall clocks are 0.5 s ahead of UTC, under
`chronyd -x`. The control keeps the default of 50."""
import ctypes
import statistics
import sys
import time

from references import Truth, bring_up, states
from sandbox import lib, sh

MS = 10**6
SECONDS = 40
frame_ms = 50 if sys.argv[1:] == ["control"] else 3000

Truth.shift = -500 * MS
clock, _ = bring_up("minpoll 0 maxpoll 0")
if sh(f"spanclock settings set --frame-ms {frame_ms} --config c/admin.toml").returncode:
    sys.exit(2)


def lead_ms() -> float:
    """Of cluster time over UTC, as the median of a second's reads."""
    span, leads = (ctypes.c_int64 * 2)(), []
    for _ in range(20):
        if lib.spanclock_now(clock, span):
            sys.exit(2)
        leads.append(((span[0] + span[1]) // 2 - Truth.now()) / MS)
        time.sleep(0.05)
    return statistics.median(leads)


first, began = lead_ms(), time.monotonic()
while (closed := first - lead_ms()) < 1.5 and time.monotonic() - began < SECONDS:
    pass
print(f"references {states()}: {closed:.2f} ms closed in {time.monotonic() - began:.0f} s")
sys.exit(2 if states() != 3 * ["good"] else closed < 1.5)
