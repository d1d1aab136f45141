#!/usr/bin/env python3
"""Counts the takeovers of a healthy local cluster whose cores are shared with busy loops."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path


def start(stack: ExitStack, argv: list[str]) -> "subprocess.Popen[str]":
    process = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE, text=True))
    stack.callback(process.terminate)
    return process


def epoch(program: str, folder: str) -> int:
    config = json.loads((Path(folder) / "cluster.json").read_text())["admin_config"]
    status = subprocess.run(
        [program, "status", "--config", config, "--json"], stdout=subprocess.PIPE, check=False
    )
    return int(json.loads(status.stdout)["epoch"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the folder with the programs, such as build/bin")
    parser.add_argument("--servers", type=int, default=50)
    parser.add_argument("--cores", type=int, default=2)
    parser.add_argument("--loops", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=1800)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0), reverse=True)[:options.cores])
    program = str(options.bin / "spanclock")
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        size = ["--servers", str(options.servers), "--hosts", "1"]
        cluster = start(stack, [program, "cluster", "up", "--dir", folder, *size])
        if not any(line.startswith("ready") for line in cluster.stdout or []):
            sys.exit("the cluster didn't start")
        before = epoch(program, folder)
        with ExitStack() as loops:
            for _ in range(options.loops):
                start(loops, ["sh", "-c", "while :; do :; done"])
            time.sleep(options.seconds)
        used = epoch(program, folder) - before
    print(f"{used} epochs used in {options.seconds:.0f} s")
    return 0 if used == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
