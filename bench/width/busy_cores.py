#!/usr/bin/env python3
"""Compares hosts' half-widths on idle cores with those on cores shared with busy loops."""

import argparse
import os
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from local_cluster import Cluster, quantile, start

SERVERS = 3
AGENT_CORES = 2
SETTLING_S = 1.5
SHARES = (0.5, 0.99, 0.999, 1.0)


def confine(pid: int, core: int) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {core})


def sample(cluster: Cluster, busy: list[int], nice: int, seconds: float) -> list[float]:
    """Runs one loop for each entry of `busy`, on that core."""
    widths: list[float] = []
    with ExitStack() as stack:
        for core in busy:
            loop = start(stack, ["nice", f"-n{nice}", "sh", "-c", "while :; do :; done"])
            confine(loop.pid, core)
        time.sleep(SETTLING_S)
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            widths += cluster.half_widths_us()
            time.sleep(0.002)
    return widths


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument("--loops", type=int, default=4, help="on each busy core")
    parser.add_argument("--nice", type=int, default=0, help="of the loops, over the daemons'")
    parser.add_argument("--seconds", type=float, default=10, help="of each row")
    options = parser.parse_args()
    reader, *cores = sorted(os.sched_getaffinity(0))
    if len(cores) < SERVERS + AGENT_CORES:
        sys.exit(f"this needs {SERVERS + AGENT_CORES + 1} cores")
    of_servers, of_agents = cores[:SERVERS], cores[SERVERS:SERVERS + AGENT_CORES]
    rows = {"none": [], "agents": of_agents, "servers": of_servers, "both": of_servers + of_agents}
    os.sched_setaffinity(0, {reader})
    with ExitStack() as stack:
        cluster = Cluster(stack, options.build.resolve(), SERVERS, options.hosts)
        for pid, core in zip(cluster.servers.values(), of_servers):
            confine(pid, core)
        for n, pid in enumerate(cluster.agents):
            confine(pid, of_agents[n % AGENT_CORES])
        epoch = cluster.administer("status")["epoch"]
        print("busy      median     p99   p99.9     max, us")
        figures = {}
        for name, busy in rows.items():
            widths = sample(cluster, busy * options.loops, options.nice, options.seconds)
            figures[name] = [quantile(widths, share) for share in SHARES]
            print(f"{name:8}" + "".join(f"{value:8.0f}" for value in figures[name]), flush=True)
        takeovers = cluster.administer("status")["epoch"] - epoch
    ratio = max(row[n] / figures["none"][n] for row in figures.values() for n in (0, 2))
    print(f"{takeovers} takeovers; the median and p99.9 are at most {ratio:.2f} times the idle")
    return 0 if ratio <= 2 else 1


if __name__ == "__main__":
    sys.exit(main())
