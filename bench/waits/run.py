#!/usr/bin/env python3
"""Prints the lateness and cost of asynchronous commit waits in each language.

Each language has a program that takes a load, a count and a number of threads:
  rate N THREADS   N events arrive a second, whether or not earlier ones are done. Of each 20 ms,
                   5 have twice that rate, and 15 two thirds of it.
  waiters N 1      each of N waiters begins its next event as soon as the last is done. They start
                   unevenly, as events at that rate would arrive.
An event takes an id, waits for its time, and reads. Its lateness is the read's `earliest` less the
id's time, and the program fails unless that is positive. It warms up, prints "start", and after
SECONDS prints "end" and a line of "MICROSECONDS COUNT" for each lateness.
"""

import argparse
import contextlib
import itertools
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
BUILD = HERE.parents[1] / "build"
sys.path.insert(0, str(HERE.parents[1] / "tests"))
from bindings.run import bench_in, installed  # type: ignore[import]  # noqa: E402


class Load(NamedTuple):
    kind: str
    number: int
    threads: int = 1
    cores: int | None = None
    target_us: int = 100  # at the median for one waiter, and otherwise at p99

    def __str__(self) -> str:
        if self.kind == "rate":
            return f"{self.number:,} a second" + f", {self.threads} threads" * (self.threads > 1)
        waiters = "1 waiter" if self.number == 1 else f"{self.number:,} waiters"
        return waiters + f", {self.cores} cores" * bool(self.cores)


ALONE = [Load("waiters", 1), Load("waiters", 1, cores=2)]
THREADED = [Load("rate", 1_000_000, target_us=500), Load("waiters", 10_000, target_us=500), *ALONE]
# A wait takes 8 ms, so Python's waiters make 100,000 a second. A new task for each would cost
# asyncio alone a whole core.
LOADS = {"c": [*(Load("rate", 3_000_000, threads, target_us=200) for threads in (1, 8)), *ALONE],
         "java": THREADED, "go": THREADED, "rust": THREADED,
         "python": [Load("waiters", 850, target_us=1000), Load("rate", 30_000, target_us=1000),
                    *ALONE]}


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(language: str, command: list[str], load: Load, seconds: int) -> None:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-(load.cores or 0):]))
    words = ["taskset", "-c", cores, *command, load.kind, load.number, load.threads, seconds]
    with subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, text=True) as program:
        assert program.stdout is not None
        marks = [(time.monotonic(), cpu_seconds(program.pid))
                 for _ in itertools.islice(program.stdout, 2)]
        lines = dict(line.split() for line in program.stdout)
    if program.returncode != 0:
        sys.exit(f"{language}, {load}: the program failed")
    elapsed, cpu = (end - start for start, end in zip(*marks))
    used = f"{cpu / elapsed:.2f}"
    if "taker_cpu_ns" in lines:
        used += f" (take: {int(lines.pop('taker_cpu_ns')) / 1e9 / elapsed:.2f})"
    ends = list(zip(map(int, lines), itertools.accumulate(map(int, lines.values()))))
    done = ends[-1][1]
    median, p99, p999 = (next(us for us, below in ends if below >= share * done)
                         for share in (0.5, 0.99, 0.999))
    which, judged = ("median", median) if load.number == 1 else ("p99", p99)
    kept_up = load.kind != "rate" or done / elapsed > 0.98 * load.number
    verdict = "met" if kept_up and judged <= load.target_us else "missed"
    print(f"| {language.capitalize()} | {load} | {done / elapsed:,.0f} | {median} | {p99} | {p999} "
          f"| {used} | {which} {load.target_us}: {verdict} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("languages", nargs="*", metavar="LANGUAGE", help=", ".join(LOADS))
    parser.add_argument("--seconds", type=int, default=2, help="of each load")
    args = parser.parse_args()
    if unknown := set(args.languages) - set(LOADS):
        parser.error(f"there is no benchmark for {', '.join(unknown)}")
    native = str(BUILD / "bench/waits_bench")

    print(f"Lateness is in µs, at a half-width of 4 ms. Load average: {os.getloadavg()[0]:.1f}.\n")
    print("| language | load | done a second | median | p99 | p99.9 | cores | target |\n|"
          + " --- |" * 8)
    with (tempfile.TemporaryDirectory(dir="/dev/shm") as folder,
          subprocess.Popen([native, "publish", f"{folder}/page"], stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE) as publisher):
        assert publisher.stdout is not None and publisher.stdout.readline()
        os.environ["SPANCLOCK_PAGE"] = f"{folder}/page"
        for language in args.languages or LOADS:
            with (contextlib.nullcontext([native]) if language == "c"
                  else installed(language, BUILD, bench_in(HERE, language))) as command:
                for load in LOADS[language]:
                    measure(language, command, load, args.seconds)


if __name__ == "__main__":
    main()
