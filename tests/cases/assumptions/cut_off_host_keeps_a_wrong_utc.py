"""Right: once the references are mended, every host contains UTC or refuses (beyond U1).
Trigger: the one reference is 2 s wrong, and a host loses its servers before that is mended. In the
control it keeps them."""

import signal
import sys
import time

import references
from references import S, Truth

Truth.error[0] = 2 * S
clock, processes = references.bring_up("minpoll 0 maxpoll 0", references="s1")
if "control" not in sys.argv:
    processes["agent"].send_signal(signal.SIGSTOP)
Truth.error[0] = 0
end = time.monotonic() + (60 if "control" in sys.argv else 20)
while references.miss(clock) and time.monotonic() < end:
    time.sleep(0.1)
miss = references.miss(clock) or 0
print(f"after the mending, the host misses UTC by {miss:.0f} ms")
sys.exit(1 if miss else 0)
