#!/usr/bin/env python3
"""Samples Spanclock's half-width and chrony's error bound side by side, on loopback: idle, and then
with chrony's reference and Spanclock's steerer and anchor killed. No clock is adjusted."""

import argparse
import getpass
import os
import random
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from local_cluster import Cluster, quantile, start

# chrony's polls as powers of two, of the server and its client; then Spanclock's poll_ms. A host
# of ours asks two servers a round, and a server of ours asks three every 50 ms.
RATES = ((-2, -2, 500), (-6, -3, 200), (-6, -4, 125))
SETTLING_S = 10
PORT = 11123


class Chrony:
    """A reference, a server and a client, each on a loopback address of its own."""

    def __init__(self, stack: ExitStack, root: Path, polls: list[int], extra: str) -> None:
        self._stack, self._root = stack, root
        self._folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self._net = f"127.{random.randrange(64, 128)}.{random.randrange(256)}"
        self.reference = self._start(1, "local stratum 1")
        for n, poll in enumerate(polls, 1):
            self._start(n + 1, f"server {self._net}.{n} port {PORT} minpoll {poll} maxpoll {poll} "
                        + extra)

    def _start(self, n: int, source: str) -> "subprocess.Popen[str]":
        own = f"{self._net}.{n}"
        config = self._folder / f"{n}.conf"
        config.write_text(
            f"{source}\nmaxclockerror 200\nport {PORT}\nbindaddress {own}\nbindacqaddress {own}\n"
            f"allow 127.0.0.0/8\ncmdport 0\nbindcmdaddress {self._folder}/{n}.sock\n"
            f"pidfile {self._folder}/{n}.pid\n")
        flags = ["-x", "-d", "-4", "-U", "-u", getpass.getuser(), "-f", config]
        return start(self._stack, [self._root / "usr/sbin/chronyd", *flags],
                     stderr=subprocess.DEVNULL)

    def half_widths_us(self) -> list[float]:
        """The client's bound, as chronyc's manual defines it."""
        fields = subprocess.check_output(
            [self._root / "usr/bin/chronyc", "-n", "-c", "-h", self._folder / "3.sock", "tracking"],
            text=True).split(",")
        offset, delay, dispersion = (float(fields[n]) for n in (4, 10, 11))
        return [(abs(offset) + dispersion + delay / 2) * 1e6]


def sample(systems: list[Cluster | Chrony], seconds: float) -> list[list[float]]:
    widths: list[list[float]] = [[] for _ in systems]
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for system, own in zip(systems, widths):
            own += system.half_widths_us()
        time.sleep(random.uniform(0, 0.02))
    return widths


def kill_leaders(cluster: Cluster) -> None:
    status = cluster.administer("status")
    for name in {status["steerer"], status["sites"][0]["anchor"]}:
        os.kill(cluster.servers[name], signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("chrony", type=Path, help="where `dpkg -x` unpacked the package")
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--seconds", type=float, default=20, help="before the kill, and after it")
    options = parser.parse_args()
    with ExitStack() as stack:
        clusters: dict[str, Cluster] = {}
        chronies: dict[str, Chrony] = {}
        for *polls, poll_ms in RATES:
            cluster = Cluster(stack, options.build.resolve(), servers=5, hosts=1)
            cluster.administer("settings", "set", "--poll-ms", str(poll_ms))
            clusters[f"spanclock {2000 / poll_ms:.0f}/s"] = cluster
            for mode in ("", "xleave"):
                name = f"chrony {2 ** -polls[1]}/s {mode}"
                chronies[name] = Chrony(stack, options.chrony.resolve(), polls, mode)
        systems: dict[str, Cluster | Chrony] = {**clusters, **chronies}
        time.sleep(SETTLING_S)
        idle = sample(list(systems.values()), options.seconds)
        for cluster in clusters.values():
            kill_leaders(cluster)
        for chrony in chronies.values():
            chrony.reference.kill()
        killed = sample(list(systems.values()), options.seconds)
    print(f"{len(idle[0])} samples, us  idle median     max  killed median     max")
    for name, before, after in zip(systems, idle, killed):
        print(f"{name:20}{quantile(before, 0.5):10.0f}{max(before):8.0f}"
              f"{quantile(after, 0.5):15.0f}{max(after):8.0f}")


if __name__ == "__main__":
    main()
