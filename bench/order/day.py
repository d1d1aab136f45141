#!/usr/bin/env python3
"""Times `spanclock order` on all cores, on a long ledger of CSV, and checks the answers."""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

ROW_BYTES = 62
PAIRS = 10_000
NS_APART = 333  # as generate.cc has them
WIDEST_NS = 9_000_000


class Run(NamedTuple):
    answers: list[dict[str, Any]]
    seconds: float
    cpu_seconds: float
    peak_mib: float


def timed(command: list[str], folder: Path) -> Run:
    start = time.monotonic()
    # With no folder for temporary files, a run that needs one fails.
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE,
                          env={**os.environ, "TMPDIR": str(folder / "absent")}) as process:
        assert process.stdout is not None
        output = process.stdout.read()
        usage = os.wait4(process.pid, 0)[2]
    seconds = time.monotonic() - start
    return Run([json.loads(line) for line in output.splitlines()], seconds,
               usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024)


def check_order(run: Run, events: int, planted: int, one_sequence: bool) -> None:
    [answer] = run.answers
    assert answer["events"] == events and answer["contradicted"] <= planted, answer
    if one_sequence:
        assert answer["contradicted"] == planted, answer
        assert answer["neighbours"]["pairs"] == events - 1, answer
        assert 0 < answer["resolution_ns"] - (10**9 if planted else 0) <= WIDEST_NS, answer


def check_pairs(run: Run, pairs: list[list[int]]) -> None:
    for answer, (first, second) in zip(run.answers, pairs, strict=True):
        planted = 500_000 in (first % 10**7, second % 10**7)
        if abs(first - second) * NS_APART > WIDEST_NS + NS_APART and not planted:
            assert answer["order"] == ("before" if first < second else "after"), answer


def measure(args: argparse.Namespace, folder: Path, hosts: int) -> None:
    planted = int(subprocess.check_output([args.build / "bench/order_ledger", folder, "lean",
                                           *map(str, (args.events, hosts, args.seed))]))
    files = os.listdir(folder)
    pairs = [random.sample(range(1, args.events + 1), 2) for _ in range(PAIRS)]
    (folder / "FILE").write_text("".join(f"t{first},t{second}\n" for first, second in pairs))
    for mode in ("--by seq", "--by file", "--pairs FILE"):
        command = [str(args.build.resolve() / "bin/spanclock"), "order", "--json", *mode.split()]
        runs = []
        for _ in range(args.repeats):
            run = timed([*command, "--", *files], folder)
            if mode == "--pairs FILE":
                check_pairs(run, pairs)
            else:
                check_order(run, args.events, planted, mode == "--by seq" or hosts == 1)
            runs.append(run._replace(answers=[]))
        rates = [args.events / run.seconds / 1e6 for run in runs]
        print(f"| {hosts:,} | `{mode}` | {min(rates):.0f} to {max(rates):.0f} "
              f"| {max(run.cpu_seconds for run in runs) / args.events * 1e9:.0f} "
              f"| {max(run.peak_mib for run in runs):.0f} MiB |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--events", type=int, default=10**9)
    parser.add_argument("--hosts", type=int, nargs="+", default=[2000, 1])
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--repeats", type=int, default=2)
    args = parser.parse_args()
    random.seed(args.seed)
    needed = args.events * ROW_BYTES
    roomy = [path for path in ("/dev/shm", tempfile.gettempdir())
             if shutil.disk_usage(path).free > needed]
    if not roomy:
        sys.exit(f"This needs {needed / 1e9:.0f} GB in /dev/shm or $TMPDIR. Give fewer --events.")

    print(f"{args.events:,} events in {roomy[0]}, on {len(os.sched_getaffinity(0))} cores; "
          f"seed {args.seed}\n\n"
          "| files | mode | million events a second | CPU ns an event | peak memory |\n"
          "| --- | --- | --- | --- | --- |", flush=True)
    for hosts in args.hosts:
        with tempfile.TemporaryDirectory(dir=roomy[0]) as folder:
            measure(args, Path(folder), hosts)


if __name__ == "__main__":
    main()
