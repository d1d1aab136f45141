"""Measures when a busy machine, or its hypervisor, holds up whatever runs on it.

A process on each core only sleeps, and notes when it wakes late. Another notes when the disk is
slow to save one byte. Neither runs the product, so a product that waits too long causes no stall.
All times here are nanoseconds of `raw`.
"""

import os
import select
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

MS = 1_000_000
NAP = SHORTEST = 5 * MS
SAVE_EVERY = SLOW_SAVE = 250 * MS
DISK = -1  # in place of a core's number
SHARED_LOG = "SPANCLOCK_STALLS"  # the variable in which a runner names its log to its checks


class Stall(NamedTuple):
    core: int
    start: int
    end: int


def raw() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class StallWatch:
    """Reads the runner's log. If there is no runner, it keeps its own until the process ends."""

    def __init__(self) -> None:
        self.path = os.environ.get(SHARED_LOG, "")
        if not os.access(self.path, os.R_OK):
            self.own_log = tempfile.NamedTemporaryFile("a", prefix="stalls-")
            self.path = self.own_log.name
            self.watcher = subprocess.Popen(
                [sys.executable, __file__], stdin=subprocess.PIPE, stdout=self.own_log)
        self.log = open(self.path, "rb", buffering=0)
        self.unfinished_line = b""
        self.seen: list[Stall] = []

    def between(self, start: int, end: int) -> list[Stall]:
        """The parts of stalls that lie in that time."""
        *lines, self.unfinished_line = (self.unfinished_line + self.log.readall()).split(b"\n")
        self.seen += [Stall(*map(int, line.split())) for line in lines]
        return [Stall(stall.core, max(stall.start, start), min(stall.end, end))
                for stall in self.seen if stall.start < end and stall.end > start]

    def worst(self, start: int, end: int) -> int:
        """The most of that time that one core has lost."""
        lost: Counter[int] = Counter()
        for stall in self.between(start, end):
            if stall.core != DISK:
                lost[stall.core] += stall.end - stall.start
        return max(lost.values(), default=0)

    def longest(self, start: int, end: int) -> int:
        """The longest single stall in that time, of a core or of the disk."""
        return max((stall.end - stall.start for stall in self.between(start, end)), default=0)


def watch(core: int, nap: int, shortest: int, work: Callable[[], None] = lambda: None) -> None:
    """Goes on until standard input is closed."""
    while True:
        due = raw() + nap
        if select.select([sys.stdin], [], [], nap / 1e9)[0]:
            return
        work()
        if (done := raw()) - due > shortest:
            os.write(1, b"%d %d %d\n" % (core, due, done))


def main() -> None:
    for core in os.sched_getaffinity(0):
        if os.fork() == 0:  # threads would wait for each other's turn at the interpreter
            os.sched_setaffinity(0, {core})
            return watch(core, NAP, SHORTEST)
    with tempfile.TemporaryFile(buffering=0) as file:
        def save() -> None:
            file.write(b".")
            os.fsync(file.fileno())
        watch(DISK, SAVE_EVERY, SLOW_SAVE, save)


if __name__ == "__main__":
    try:
        main()
    except KeyboardInterrupt:
        pass
