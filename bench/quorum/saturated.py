#!/usr/bin/env python3
"""Counts the takeovers of a healthy local cluster whose cores are shared with busy loops.

Other work on those cores changes the experiment, so it also reports how much of them the servers
and the loops got. Leave the cores to it.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

PERIOD_S = 2


def start(stack: ExitStack, argv: list[str]) -> "subprocess.Popen[str]":
    process = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE, text=True))
    stack.callback(process.terminate)
    return process


def cpu_seconds(pids: list[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def elections(logs: list[Path]) -> int:
    return sum(log.read_text().count(" steering in epoch ") for log in logs)


def watch(pids: list[int], logs: list[Path], options: argparse.Namespace) -> int:
    first = seen = elections(logs)
    began = then = time.monotonic()
    at_start = used = cpu_seconds(pids)
    least = 1.0
    while then < began + options.seconds:
        time.sleep(PERIOD_S)
        now, total, count = time.monotonic(), cpu_seconds(pids), elections(logs)
        share = (total - used) / (now - then) / options.cores
        if count > seen:
            print(f"{now - began:.0f} s: {count - seen} takeovers, on {share:.0%} of the cores",
                  flush=True)
        then, used, seen, least = now, total, count, min(least, share)
    mean = (used - at_start) / (then - began) / options.cores
    print(f"{seen - first} takeovers in {then - began:.0f} s, "
          f"on {mean:.0%} of the cores and {least:.0%} at the least")
    return seen - first


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the folder with the programs, such as build/bin")
    parser.add_argument("dir", type=Path, help="a new folder for the cluster; its logs stay there")
    parser.add_argument("--servers", type=int, default=50)
    parser.add_argument("--cores", type=int, default=2, help="the last so many that it may use")
    parser.add_argument("--loops", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=1800)
    options = parser.parse_args()
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed, reverse=True)[:options.cores])
    with ExitStack() as stack:
        size = ["--servers", str(options.servers), "--hosts", "1"]
        program = str(options.bin / "spanclock")
        cluster = start(stack, [program, "cluster", "up", "--dir", str(options.dir), *size])
        if not any(line.startswith("ready") for line in cluster.stdout or []):
            sys.exit("the cluster didn't start")
        servers = json.loads((options.dir / "cluster.json").read_text())["servers"]
        loops = [start(stack, ["sh", "-c", "while :; do :; done"]) for _ in range(options.loops)]
        os.sched_setaffinity(0, allowed)
        pids = [server["pid"] for server in servers] + [loop.pid for loop in loops]
        takeovers = watch(pids, [Path(server["log"]) for server in servers], options)
    return 1 if takeovers else 0


if __name__ == "__main__":
    sys.exit(main())
