#!/usr/bin/env python3
"""Times `spanclock order` on a generated ledger in each of its modes, and checks the answers."""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

FORMATS = {"jsonl": "JSON Lines", "csv": "CSV", "scopes": "`scopes`"}
MODES = {"seq": "--by seq", "after": "--by after", "file": "--by file", "pair": "--pair"}


def timed(command: list[str], folder: str) -> tuple[dict[str, Any], float, float]:
    """Returns the command's JSON output, its seconds and its peak memory in MiB."""
    start = time.monotonic()
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        output = process.stdout.read()
        usage = os.wait4(process.pid, 0)[2]
    return json.loads(output), time.monotonic() - start, usage.ru_maxrss / 1024


def check(answer: dict[str, Any], mode: str, events: int, planted: int) -> None:
    if mode == "pair":
        assert answer["second"]["id"] == f"t{events}", answer
        return
    assert answer["events"] == events, answer
    # A quiet host's own file may have nothing near enough to contradict.
    least = 0 if mode == "file" else planted
    assert least <= answer["contradicted"] <= planted, answer


def measure(args: argparse.Namespace, form: str) -> dict[str, tuple[str, float]]:
    """For each mode, the range of million events a second, and the peak memory."""
    cells = {}
    with tempfile.TemporaryDirectory() as folder:
        planted = int(subprocess.check_output(
            [args.build / "bench/order_ledger", folder, form,
             *map(str, (args.events, args.hosts, args.seed))]))
        for mode in args.modes:
            flags = ["--pair", "t1", f"t{args.events}"] if mode == "pair" else ["--by", mode]
            command = [str(args.build.resolve() / "bin/spanclock"), "order", "--json", *flags,
                       "--threads", str(len(os.sched_getaffinity(0))), "--", *os.listdir(folder)]
            runs = [timed(command, folder) for _ in range(args.repeats)]
            for answer, _, _ in runs:
                check(answer, mode, args.events, planted)
            rates = [args.events / seconds / 1e6 for _, seconds, _ in runs]
            cells[mode] = f"{min(rates):.1f} to {max(rates):.1f}", max(run[2] for run in runs)
    return cells


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=list(FORMATS))
    parser.add_argument("--events", type=int, default=10_000_000)
    parser.add_argument("--hosts", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=2)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))[:args.cores]
    os.sched_setaffinity(0, cores)

    print(f"Million events a second, of {args.events:,} in {args.hosts:,} files, on {len(cores)} "
          f"cores; seed {args.seed}\n", flush=True)
    columns = [measure(args, form) for form in args.formats]
    print(f"| mode | {' | '.join(FORMATS[form] for form in args.formats)} | peak memory |")
    print("| --- " * (len(columns) + 2) + "|")
    for mode in args.modes:
        rates, memory = zip(*(column[mode] for column in columns))
        print(f"| `{MODES[mode]}` | {' | '.join(rates)} | {max(memory):.0f} MiB |")


if __name__ == "__main__":
    main()
