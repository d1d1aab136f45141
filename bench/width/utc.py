#!/usr/bin/env python3
"""The half-width of UTC on a local cluster, against its target. Each of three servers has a
chronyd, and those follow a fourth. None of them sets a clock.

Usage: utc.py CHRONY_FOLDER [SECONDS]
"""

import ctypes
import getpass
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from local_cluster import Cluster, quantile, start

BUILD = Path(__file__).resolve().parents[2] / "build"
SETTLING_S = 10
NTP_PORT, COMMAND_PORT = 11123, 11323


def start_chronyd(stack: ExitStack, root: Path, address: str, source: str) -> None:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    (folder / "conf").write_text(
        f"{source}\nport {NTP_PORT}\ncmdport {COMMAND_PORT}\nbindaddress {address}\n"
        f"bindacqaddress {address}\nbindcmdaddress {address}\nbindcmdaddress /\n"
        f"allow 127.0.0.0/8\ncmdallow 127.0.0.0/8\npidfile {folder}/pid\n")
    start(stack, [root / "usr/sbin/chronyd", "-x", "-d", "-4", "-U", "-u", getpass.getuser(),
                  "-f", folder / "conf"], stderr=subprocess.DEVNULL)


def chrony_bound_us(root: Path, address: str) -> float:
    fields = subprocess.check_output([root / "usr/bin/chronyc", "-n", "-c", "-h", address, "-p",
                                      str(COMMAND_PORT), "tracking"], text=True).split(",")
    return (float(fields[11]) + float(fields[10]) / 2) * 1e6


def main(chrony: str, seconds: str = "30") -> None:
    root, net = Path(chrony), f"127.{random.randrange(64, 128)}.{random.randrange(256)}"
    with ExitStack() as stack:
        start_chronyd(stack, root, f"{net}.9", "local stratum 1")
        cluster = Cluster(stack, BUILD, servers=3, hosts=8)
        for n, (name, pid) in enumerate(cluster.servers.items(), 1):
            start_chronyd(stack, root, f"{net}.{n}",
                          f"server {net}.9 port {NTP_PORT} minpoll -2 maxpoll -2")
            config = cluster.folder / "servers" / name / "server.toml"
            config.write_text(f'chronyd = "{net}.{n}:{COMMAND_PORT}"\nleap_list = "none"\n'
                              + config.read_text())
            os.kill(pid, signal.SIGKILL)
            start(stack, [BUILD / "bin/spanclock-server", "--config", config],
                  stderr=subprocess.DEVNULL)
        cluster.administer("settings", "set", "--utc-references", ",".join(cluster.servers))
        time.sleep(SETTLING_S)

        bounds: list[float] = []
        spans: list[float] = []
        utcs: list[float] = []
        interval = (ctypes.c_int64 * 2)()
        end = time.monotonic() + float(seconds)
        while time.monotonic() < end:
            bounds.append(chrony_bound_us(root, f"{net}.{random.randint(1, 3)}"))
            spans += cluster.half_widths_us()
            for clock in cluster.clocks:
                before = time.time_ns()
                error = cluster.library.spanclock_now_utc(clock, interval)
                if error or interval[1] < before or interval[0] > time.time_ns():
                    raise SystemExit("a read of UTC was refused or wrong")
                utcs.append((interval[1] - interval[0]) / 2e3)
            time.sleep(0.01)
    print(f"| µs, over {len(utcs)} reads | chronyd's bound | span | target | UTC |")
    print("| --- | --- | --- | --- | --- |")
    for name, share in ("median", 0.5), ("p99.9", 0.999):
        bound, span, utc = (quantile(values, share) for values in (bounds, spans, utcs))
        print(f"| {name} | {bound:.0f} | {span:.0f} | {bound + 2 * span:.0f} | {utc:.0f} |")


if __name__ == "__main__":
    main(*sys.argv[1:])
