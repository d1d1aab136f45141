#!/usr/bin/env python3
"""Times the command on local clusters of several sizes, from its start to its exit.

Usage: run.py PROGRAMS_FOLDER [SERVERS:HOSTS ...]
"""

import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

REPEATS = 5


def summary(times: Iterable[float]) -> str:
    ms = [1000 * seconds for seconds in times]
    return f"{statistics.median(ms):.0f} ({max(ms):.0f})"


def timed(*argv: str) -> float:
    began = time.monotonic()
    done = subprocess.run(argv, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{' '.join(argv)} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
    return time.monotonic() - began


def measure(program: str, folder: Path, servers: str, hosts: str) -> dict[str, list[float]]:
    times: dict[str, list[float]] = {}
    for start in ("first start", "restart", "start after a reboot"):
        began = time.monotonic()
        with subprocess.Popen([program, "cluster", "up", "--dir", folder, "--servers", servers,
                               "--hosts", hosts, "--sites", str(min(4, int(servers) // 3))],
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
            try:
                assert up.stdout and up.stdout.readline().startswith(b"ready")
                times[start] = [time.monotonic() - began]
                manifest = json.loads((folder / "cluster.json").read_text())
                if start == "start after a reboot":
                    times |= operate(program, folder)
            finally:
                up.terminate()
        if start != "first start":
            shutil.rmtree(manifest["runtime_dir"])
    return times


def operate(program: str, folder: Path) -> dict[str, list[float]]:
    manifest = json.loads((folder / "cluster.json").read_text())
    admin = ("--config", manifest["admin_config"])

    def repeat(*arguments: str) -> list[float]:
        return [timed(program, *arguments) for _ in range(REPEATS)]

    times = {"now": repeat("now", "--page", manifest["hosts"][0]["page"]),
             "status": repeat("status", "--check", *admin),
             "steer transfer": repeat("steer", "transfer", *admin)}
    times["member add"], times["member remove"] = [], []
    for _ in range(REPEATS):
        times["member add"].append(timed(program, "member", "add", "x", "--site", "a", *admin))
        times["member remove"].append(timed(program, "member", "remove", "x", *admin))
    for server in manifest["servers"][:len(manifest["servers"]) // 3]:
        os.kill(server["pid"], signal.SIGKILL)
    time.sleep(1)
    times["status, a third dead"] = repeat("status", *admin)
    return times


def main(programs: str, *sizes: str) -> None:
    sizes = sizes or ("3:1", "50:100", "255:1000")
    columns = []
    for size in sizes:
        with tempfile.TemporaryDirectory() as folder:
            columns.append(measure(f"{programs}/spanclock", Path(folder), *size.split(":")))
    print("| ms: median (worst) |", " | ".join(sizes), "|")
    print("| --- " * (len(sizes) + 1) + "|")
    for name in columns[0]:
        print(f"| {name} |", " | ".join(summary(column[name]) for column in columns), "|")


if __name__ == "__main__":
    main(*sys.argv[1:])
