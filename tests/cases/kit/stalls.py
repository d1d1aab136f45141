"""Measures when a busy machine, or its hypervisor, keeps a case from running on some core.

A thread on each core only sleeps, and notes when it wakes late. So a product that waits too long
causes no stall. Stalls may explain a wide span or a timeout, but never a wrong answer."""

import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter

NAP = SHORTEST = 5_000_000  # all times here are nanoseconds of `raw`


def raw() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Stalls:
    def __init__(self) -> None:
        self.log = tempfile.NamedTemporaryFile("a")
        self.watcher = subprocess.Popen(
            [sys.executable, __file__], stdin=subprocess.PIPE, stdout=self.log
        )

    def worst(self, start: int, end: int) -> int:
        """The most of that time that one core has lost."""
        lost: Counter[int] = Counter()
        with open(self.log.name) as log:
            for core, due, woke in (map(int, line.split()) for line in log if line[-1] == "\n"):
                lost[core] += max(min(woke, end) - max(due, start), 0)
        return max(lost.values(), default=0)

    def share(self, start: int, end: int) -> float:
        return self.worst(start, end) / (end - start)

    def check_scene(self, start: int, end: int = 0) -> None:
        """Exits 2 if a core has lost over a tenth of that time, which by default ends now."""
        if (share := self.share(start, end or raw())) > 0.1:
            print(f"could not set the scene: a core was stalled for {share:.0%} of the time")
            sys.exit(2)


def watch(core: int) -> None:
    os.sched_setaffinity(0, {core})
    while True:
        due = raw() + NAP
        time.sleep(NAP / 1e9)
        if (woke := raw()) - due > SHORTEST:
            os.write(1, b"%d %d %d\n" % (core, due, woke))


if __name__ == "__main__":
    for core in os.sched_getaffinity(0):
        threading.Thread(target=watch, args=(core,), daemon=True).start()
    sys.stdin.read()  # until the case ends
