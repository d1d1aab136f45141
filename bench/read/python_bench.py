"""Times the Python package. tests/bindings/run.py starts a cluster for it."""

import os
import statistics
import time
import timeit
from typing import Callable

import spanclock


def main() -> None:
    clock = spanclock.Clock()
    remote = spanclock.RemoteClock(os.environ["AGENT_CONFIG"])
    writer = spanclock.Writer(clock)
    calls: list[tuple[str, Callable[[], object], int]] = [
        ("time.time_ns", time.time_ns, 200_000), ("now", clock.now, 200_000),
        ("now_utc", clock.now_utc, 200_000),
        ("begin` and `end", lambda: writer.end(writer.begin()), 200_000),
        ("watermark", writer.watermark, 200_000),
        ("next_id", clock.next_id, 200_000), ("RemoteClock.now", remote.now, 200)]
    for name, call, count in calls:
        seconds = statistics.median(timeit.repeat(call, number=count, repeat=9))
        print(f"| Python | `{name}` | {seconds / count * 1e9:.0f} |")


if __name__ == "__main__":
    main()
