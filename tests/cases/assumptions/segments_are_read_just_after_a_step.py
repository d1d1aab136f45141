"""Right: a reader of ClockBound's segments gets an interval that holds cluster time, or the status
"unknown". docs/guarantees.md assumes that the agent or its watcher runs before such a read.
Trigger: the agent is killed, and the wall clock is then stepped back by a second. The reader
adds the step itself, and so reads before any other process has run. The control makes none."""

import struct
import sys
import time
from pathlib import Path

from sandbox import agent, handle, init, now, ready, server

S, CLOCK_MONOTONIC_COARSE = 10**9, 6


def latest(step: int) -> int | None:
    """The upper edge, as ClockBound's clients work it out."""
    as_of_s, as_of_ns, bound, drift_ppb, status = struct.unpack_from(
        "<16xqq16xq8xIi", Path("/run/clockbound/shm0").read_bytes()
    )
    age = time.clock_gettime_ns(CLOCK_MONOTONIC_COARSE) - as_of_s * S - as_of_ns
    edge = time.time_ns() + step + bound + age * drift_ppb // S
    return edge if status == 1 and age < 5 * S else None


init()
for name in "s1", "s2", "s3":
    server(name)
config = Path("c/hosts/east/agent.toml")
config.write_text('clockbound_dir = "/run/clockbound"\n' + config.read_text())
writer, clock = agent(), handle()
ready(clock)
time.sleep(2)
writer.kill()
writer.wait()
error, earliest, _ = now(clock)
if error or not latest(0):
    print("could not set the scene")
    sys.exit(2)
below = max(earliest - (latest(0 if "control" in sys.argv else -S) or earliest), 0)
print(f"a read of the segment lies {below // 10**6} ms below an earlier span")
sys.exit(1 if below else 0)
