"""A local cluster whose hosts are read through the library, for the benchmarks in this folder."""

import ctypes
import json
import math
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any


def start(stack: ExitStack, argv: list[Any], **options: Any) -> "subprocess.Popen[str]":
    """Starts a process that ends with the stack."""
    process = stack.enter_context(subprocess.Popen(argv, text=True, **options))
    stack.callback(process.terminate)
    return process


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


class Cluster:
    def __init__(self, stack: ExitStack, build: Path, servers: int, hosts: int) -> None:
        self._program = build / "bin/spanclock"
        self.folder = folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        leftovers = stack.enter_context(ExitStack())
        size = ["--servers", str(servers), "--hosts", str(hosts)]
        cluster = start(stack, [self._program, "cluster", "up", "--dir", folder, *size],
                        stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        if not any(line.startswith("ready") for line in cluster.stdout or []):
            raise SystemExit("the cluster didn't start")
        nodes = json.loads((folder / "cluster.json").read_text())
        leftovers.callback(shutil.rmtree, nodes["runtime_dir"])
        self._config = nodes["admin_config"]
        self.servers: dict[str, int] = {node["name"]: node["pid"] for node in nodes["servers"]}
        self.agents: list[int] = [node["pid"] for node in nodes["hosts"]]
        self.library = ctypes.CDLL(str(build / "lib/libspanclock.so"))
        self.clocks = [ctypes.c_void_p() for _ in self.agents]
        for node, clock in zip(nodes["hosts"], self.clocks):
            if self.library.spanclock_open(node["page"].encode(), ctypes.byref(clock)) != 0:
                raise SystemExit(f"can't open {node['page']}")
            stack.callback(self.library.spanclock_close, clock)
        self._passed = 0

    def administer(self, *words: str) -> Any:
        return json.loads(subprocess.check_output(
            [self._program, *words, "--config", self._config, "--json"]))

    def half_widths_us(self) -> list[float]:
        """Reads each host in turn. A refusal or a read out of order ends the program."""
        span = (ctypes.c_int64 * 2)()
        widths = []
        for clock in self.clocks:
            if self.library.spanclock_now(clock, span) != 0 or span[1] < self._passed:
                raise SystemExit("a read was refused or out of order")
            self._passed = max(self._passed, span[0])
            widths.append((span[1] - span[0]) / 2e3)
        return widths
