"""Shares the machine among checks, and decides which may be played again.

There are two lanes, and each has all the cores. Real-time checks mostly sleep, and reserve more
than they use. Pure checks take what is left under SCHED_IDLE, so that a real-time process gets a
core as soon as it wakes. Linux gives each session a share of the CPU before it looks at policies,
so a pure check must not call setsid.
"""

import glob
import math
import os
import re
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, replace
from pathlib import Path

from check import CORES, LATE, SKIP, Check, Result
from stall_watch import MS, SHARED_LOG, StallWatch, raw

# A stall this long has made a read miss its deadline. A shorter one explains nothing.
EXPLAINING_STALL_MS = 10
PROGRESS_EVERY_S = 60
MOST_AT_ONCE = 1024
TIMED_OUT = 124  # timeout's exit status


def log_of(name: str, folder: Path) -> Path:
    log = folder.resolve() / f"{name}.log"
    log.parent.mkdir(parents=True, exist_ok=True)
    return log


def cores_of(check: Check) -> float:
    return math.inf if check.alone else check.cores


def verdict_of(check: Check, status: int, output: str) -> str:
    if status == 0:
        return "skipped" if check.skip_pattern and re.search(check.skip_pattern, output) else "ok"
    return {SKIP: "skipped", LATE: "LATE"}.get(status, "FAILED")


def sanitizer_reports(check: Check) -> str:
    files = glob.glob(f"{glob.escape(check.reports)}.[0-9]*") if check.reports else []
    return "".join(f"\n{Path(file).read_text(errors='replace').partition('Shadow bytes')[0]}"
                   for file in files)


def reason_to_replay(check: Check, result: Result) -> str:
    """A wrong answer has none, and neither has lateness on a machine that didn't stall."""
    if result.verdict == "skipped" and check.replay:
        return "it set no scene"
    if result.verdict == "LATE" and check.realtime and result.stall_ms >= EXPLAINING_STALL_MS:
        return f"it was late or wide beside a stall of {result.stall_ms:.0f} ms"
    return ""


@dataclass
class Try:
    check: Check
    process: "subprocess.Popen[bytes]"
    start: int
    end: int = 0
    cpu_s: float = 0

    def wait(self) -> None:
        _, status, usage = os.wait4(self.process.pid, 0)
        self.end, self.cpu_s = raw(), usage.ru_utime + usage.ru_stime
        self.process.returncode = os.waitstatus_to_exitcode(status)


class Schedule:
    """Runs checks, with their logs in `folder`. One with no result by the deadline, a Unix time,
    has failed."""

    def __init__(self, folder: Path, cores: int = CORES, deadline: float = math.inf,
                 stalls: StallWatch | None = None) -> None:
        self.folder, self.cores, self.deadline = folder, cores, deadline
        self.stalls = stalls or StallWatch()
        self.began = raw()
        self.pure: list[Check] = []
        self.realtime: list[Check] = []
        self.replays: list[Check] = []
        self.running: dict[Future[None], Try] = {}
        self.first_tries: dict[str, Result] = {}  # of those that are played again

    def run(self, checks: Iterable[Check],
            then: Callable[[Result], Iterable[Check]] = lambda _: ()) -> list[Result]:
        """Hands each result to `then`, which may give more checks to run."""
        results: list[Result] = []
        self.add(checks)
        reported = time.monotonic()
        with ThreadPoolExecutor(MOST_AT_ONCE) as waiters:
            try:
                while self.running or self.pure or self.realtime or self.replays:
                    for result in self.step(waiters):
                        results.append(result)
                        self.add(then(result))
                    if time.monotonic() - reported >= PROGRESS_EVERY_S:
                        reported = time.monotonic()
                        self.print_progress(results)
            finally:
                for unfinished in self.running.values():
                    unfinished.process.terminate()
        return results

    def add(self, checks: Iterable[Check]) -> None:
        """The longest start first, and equals in their order."""
        if checks := list(checks):
            for check in checks:
                (self.realtime if check.realtime else self.pure).append(check)
            for lane in (self.pure, self.realtime):
                lane.sort(key=lambda check: (check.alone, -check.expected_s))

    def step(self, waiters: ThreadPoolExecutor) -> list[Result]:
        """Starts all that fits, and waits for something to end."""
        unplayed = []
        while check := self.take_next():
            if time.time() + 1 < self.deadline:
                started = self.start(check)
                self.running[waiters.submit(started.wait)] = started
            else:
                unplayed.append(Result(check.name, "FAILED", output="No time was left for it."))
        ended = wait(self.running, PROGRESS_EVERY_S, FIRST_COMPLETED).done
        judged = [self.judge(self.running.pop(future)) for future in ended]
        return unplayed + [result for result in judged if result]

    def take_next(self) -> Check | None:
        """No check passes the first in its lane, or small ones would starve a large one. A replay
        has the machine to itself."""
        running = [each.check for each in self.running.values()]
        if any(check.name in self.first_tries for check in running):
            return None
        for lane in (self.realtime, self.pure):
            if lane:
                taken = sum(cores_of(each) for each in running if each.realtime == lane[0].realtime)
                if taken == 0 or taken + cores_of(lane[0]) <= self.cores:
                    return lane.pop(0)
        return self.replays.pop(0) if self.replays and not running else None

    def start(self, check: Check) -> Try:
        limit_s = min(check.timeout_s, self.deadline - time.time())
        idle = [] if check.realtime else ["chrt", "--idle", "0"]
        # Given a pipe, we would wait for any daemon that the check left behind.
        with log_of(check.name, self.folder).open("w") as log:
            process = subprocess.Popen(
                ["timeout", "--kill-after=10", f"{limit_s:.1f}", *idle, *check.command],
                cwd=check.folder, env={**os.environ, SHARED_LOG: self.stalls.path},
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return Try(check, process, raw())

    def judge(self, ended: Try) -> Result | None:
        """Gives nothing if the check is to be played again."""
        check, status = ended.check, ended.process.returncode
        output = log_of(check.name, self.folder).read_text(errors="replace").strip()
        result = Result(check.name, verdict_of(check, status, output),
                        wall_s=(ended.end - ended.start) / 1e9, cpu_s=ended.cpu_s,
                        start_s=(ended.start - self.began) / 1e9, output=output)
        if check.realtime:
            result.stall_ms = self.stalls.longest(ended.start, ended.end) / MS
        if status == TIMED_OUT:
            result.output += f"\nIt was ended after {result.wall_s:.0f} s."
        # A report fails the test even if it came from a daemon whose death the test didn't mind.
        if reports := sanitizer_reports(check):
            result.verdict, result.output = "FAILED", result.output + reports
        if first := self.first_tries.get(check.name):
            result.replayed = first.replayed
            if result.verdict == "skipped":  # which shows nothing, so the first verdict stands
                result.verdict = first.verdict
            result.output = (f"{first.output}\n-- Played again, alone, because {first.replayed}:\n"
                             f"{result.output}")
        elif reason := reason_to_replay(check, result):
            self.first_tries[check.name] = replace(result, replayed=reason)
            self.replays.append(replace(check, command=check.replay or check.command))
            return None
        return result

    def print_progress(self, results: list[Result]) -> None:
        print(f"{(raw() - self.began) / 1e9:5.0f} s: {len(results)} done, "
              f"{sum(result.failed for result in results)} failed, {len(self.running)} running; "
              f"waiting: {len(self.pure)} pure, {len(self.realtime)} in real time, "
              f"{len(self.replays)} to play again", flush=True)
