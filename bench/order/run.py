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


def timed(command: list[str], folder: str) -> tuple[dict[str, Any], float, float]:
    """Returns the command's JSON output, its seconds and its peak memory in MiB."""
    start = time.monotonic()
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        output = process.stdout.read()
        usage = os.wait4(process.pid, 0)[2]
    return json.loads(output), time.monotonic() - start, usage.ru_maxrss / 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--format", choices=["jsonl", "csv", "scopes"], default="jsonl")
    parser.add_argument("--events", type=int, default=180_000_000)
    parser.add_argument("--hosts", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--cores", type=int, nargs="+", default=[8, 2])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--modes", nargs="+", default=["seq", "after", "file", "pair"])
    args = parser.parse_args()
    modes = {mode: ["--pair", "t1", f"t{args.events}"] if mode == "pair" else ["--by", mode]
             for mode in args.modes}

    with tempfile.TemporaryDirectory() as folder:
        planted = int(subprocess.check_output(
            [args.build / "bench/order_ledger", folder, args.format,
             *map(str, (args.events, args.hosts, args.seed))]))
        files = os.listdir(folder)
        size = sum(os.path.getsize(Path(folder, file)) for file in files)
        print(f"{args.events} events, {len(files)} {args.format} files, {size / 1e9:.1f} GB, "
              f"seed {args.seed}")
        all_cores = sorted(os.sched_getaffinity(0))
        for cores in args.cores:
            os.sched_setaffinity(0, all_cores[:cores])
            for mode, flags in modes.items():
                command = [str(args.build.resolve() / "bin/spanclock"), "order", "--json",
                           "--threads", str(cores), *flags, "--", *files]
                runs = [timed(command, folder) for _ in range(args.repeats)]
                for answer, _, _ in runs:
                    if mode == "pair":
                        assert answer["second"]["id"] == f"t{args.events}", answer
                    else:
                        assert answer["events"] == args.events, answer
                        # A quiet host's own file may have nothing near enough to contradict.
                        least = 0 if mode == "file" else planted
                        assert least <= answer["contradicted"] <= planted, answer
                rates = " ".join(f"{args.events / run[1] / 1e6:5.1f}" for run in runs)
                print(f"{cores} cores  {mode:5}  {rates} million events/s  "
                      f"{max(run[2] for run in runs):4.0f} MiB", flush=True)


if __name__ == "__main__":
    main()
