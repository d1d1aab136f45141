"""Times the Python package. tests/bindings/run.py starts a cluster for it."""

import ctypes
import os
import statistics
import time
import timeit
from typing import Callable

import spanclock


def through_ctypes() -> Callable[[], spanclock.Span]:
    """The same read with no extension module, for comparison."""
    library = ctypes.PyDLL("libspanclock.so.0")
    read, handle, pair = library.spanclock_now, ctypes.c_void_p(), ctypes.c_int64 * 2
    assert library.spanclock_open(None, ctypes.byref(handle)) == 0

    def now() -> spanclock.Span:
        span = pair()
        assert read(handle, span) == 0
        return spanclock.Span(span[0], span[1])

    return now


def excess_us(clock: spanclock.Clock) -> float:
    start = time.perf_counter_ns()
    clock.wait_past(clock.now().earliest_ns + 8_000_000)
    return (time.perf_counter_ns() - start - 8_000_000) / 1e3


def main() -> None:
    clock = spanclock.Clock()
    remote = spanclock.RemoteClock(os.environ["AGENT_CONFIG"])
    calls: list[tuple[str, Callable[[], object], int]] = [
        ("time.time_ns", time.time_ns, 200_000), ("Clock.now", clock.now, 200_000),
        ("the same by ctypes", through_ctypes(), 200_000), ("RemoteClock.now", remote.now, 200)]
    for name, call, count in calls:
        seconds = statistics.median(timeit.repeat(call, number=count, repeat=9))
        print(f"{name}: {seconds / count * 1e9:.0f} ns")
    excess = sorted(excess_us(clock) for _ in range(500))
    print(f"8 ms wait: excess p50 {excess[250]:.0f} us, p99 {excess[495]:.0f} us")


if __name__ == "__main__":
    main()
