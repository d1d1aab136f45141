#!/usr/bin/env python3
"""Measures the memory, CPU, wake-ups and cold start of agents on a local cluster."""

import argparse
import ctypes
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any


def proc_field(pid: int, file: str, name: str) -> int:
    lines = Path(f"/proc/{pid}/{file}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(name + ":"))


def usage(pid: int) -> tuple[int, int]:
    """Nanoseconds on a CPU, and times that the process slept."""
    on_cpu = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])
    return on_cpu, proc_field(pid, "status", "voluntary_ctxt_switches")


def cold_start_ms(library: ctypes.CDLL, argv: list[str], page: Path) -> float:
    """From just before the agent is started until the library first answers."""
    clock = ctypes.c_void_p()
    span = (ctypes.c_int64 * 2)()
    start = time.monotonic()
    with subprocess.Popen([*argv, "--page", str(page)], stderr=subprocess.DEVNULL) as agent:
        try:
            while time.monotonic() < start + 10:
                if not clock:
                    library.spanclock_open(bytes(page), ctypes.byref(clock))
                elif library.spanclock_now(clock, span) == 0:
                    return (time.monotonic() - start) * 1e3
                time.sleep(0.0001)
            raise SystemExit("an agent gave no span in 10 s")
        finally:
            agent.terminate()
            if clock:
                library.spanclock_close(clock)


def show(what: str, values: list[float]) -> None:
    print(f"| {what} | {statistics.median(values):.3g} | {max(values):.3g} |")


def measure(hosts: list[dict[str, Any]], build: Path, folder: Path, seconds: float) -> None:
    pids = [host["pid"] for host in hosts]
    before = [usage(pid) for pid in pids]
    time.sleep(seconds)
    after = [usage(pid) for pid in pids]
    pairs = list(zip(before, after))
    print("| | median | worst agent |\n| --- | --- | --- |")
    show("% of a core", [(new[0] - old[0]) / seconds / 1e7 for old, new in pairs])
    show("wake-ups a second", [(new[1] - old[1]) / seconds for old, new in pairs])
    show("private kB", [proc_field(pid, "smaps_rollup", "Private_Dirty")
                        + proc_field(pid, "smaps_rollup", "Private_Clean") for pid in pids])
    library = ctypes.CDLL(str(build / "lib/libspanclock.so"))
    show("cold start ms",
         [cold_start_ms(library, hosts[0]["argv"], folder / f"cold{n}") for n in range(50)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--hosts", type=int, default=100)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    build = options.build.resolve()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        argv = [build / "bin/spanclock", "cluster", "up", "--dir", name, "--servers", "5",
                "--hosts", str(options.hosts)]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                if not any(line.startswith("ready") for line in cluster.stdout or []):
                    raise SystemExit("the cluster did not start")
                hosts = json.loads(Path(name, "cluster.json").read_text())["hosts"]
                measure(hosts, build, Path(name), options.seconds)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
