"""A `Net` with disks that can fail or lose what was not synced, two releases, floods, and real
chronyds as references for UTC. Every packet stays in the test's own network namespace."""
import ctypes
import os
import re
import signal
import socket
import struct
import subprocess as sp
import sys
import threading
import time
from pathlib import Path
from typing import Any, Callable

from net import LIB, ROOT, B, Net, raw, shared

S = 10**9
MIDNIGHT = 1798761600 * S  # the end of 2026
FLOOD = """
import os, socket, sys, time
request, rate, parent = bytes.fromhex(sys.argv[1]), int(sys.argv[2]), os.getppid()
targets = [(a.split(":")[0], int(a.split(":")[1])) for a in sys.argv[3:]]
out, due = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
while os.getppid() == parent:
    for n in range(200):
        ip, port = targets[n % len(targets)]
        out.sendto(request, (ip, port + (n % 7 == 0)))
    due += 200 / rate
    time.sleep(max(due - time.monotonic(), 0))
"""


class Rig(Net):
    def __init__(self, *args: Any, **options: Any) -> None:
        self.release: dict[str, str] = {}  # a node's folder of programs, if not this build's
        self.chronyd: dict[str, int] = {}  # a reference's command port
        self.source_error: dict[str, int] = {}
        self.helpers: list[sp.Popen[bytes]] = []
        super().__init__(*args, **options)
        self.disks = {n: shared(self.M / f"{n}.disk", 24, ctypes.c_int64) for n in self.servers}
        for h in self.hosts:
            self.argv[h] += ["--name", h]
        self.wall_shift = shared(self.M / "shift", 8, ctypes.c_int64)
        self.leap_at, self.true_shift, self.leap_due = 0, 0, False
        self.shim = self.build("tests/record/machine.c", "-shared", "-fPIC")
        self.flooder = self.build("tests/cases/load/flood_past_five_ms.c")

    def build(self, source: str, *flags: str) -> Path:
        program = self.D / Path(source).stem
        sp.run(["cc", "-O1", *flags, ROOT / source, "-o", program], check=True)
        return program

    def machine(self) -> dict[str, str]:
        return {**os.environ, "LD_PRELOAD": str(self.shim), "WALL_SHIFT": str(self.M / "shift")}

    def synced(self, n: str) -> Path:
        return self.D / f"{n}.synced"

    def off(self, *ns: str) -> None:
        """A rename that was not synced may or may not outlast the power."""
        super().off(*ns)
        for n in ns:
            if self.synced(n).exists() and self.state(n).exists() and self.R.random() < 0.7:
                if (kept := self.synced(n).read_bytes()) != self.state(n).read_bytes():
                    super().disk(n, kept)
                    self.note("unsynced_lost", node=n)

    def disk(self, n: str, data: bytes | None) -> None:
        super().disk(n, data)
        self.synced(n).unlink(missing_ok=True)

    def __exit__(self, *_: object) -> None:
        for helper in self.helpers:
            helper.kill()
            helper.wait()
        super().__exit__()

    def configure(self, n: str) -> None:
        super().configure(n)
        if n in self.chronyd:  # in a file of its own, since the server may be starting just now
            head = f'chronyd="127.0.0.1:{self.chronyd[n]}"\nleap_list="none"\n'
            (self.D / f"{n}.new").write_text(head + (self.D / f"{n}.toml").read_text())
            self.argv[n][-1] = (self.D / f"{n}.new").rename(self.D / f"{n}-utc.toml")

    def start(self, *ns: str) -> None:
        for n in ns:
            if n in self.procs:
                continue
            program, *words = self.argv[n]
            env = dict(os.environ)
            if n in self.disks:
                env = self.machine()
                env["LD_PRELOAD"] += f":{B}spanclock-lab-disk.so"
                env["SYNCED_STATE"] = str(self.synced(n))
                env["SPANCLOCK_LAB_DISK"] = str(self.M / f"{n}.disk")
            with open(self.D / f"{n}.log", "ab") as log:
                argv = [self.release.get(n, B) + Path(program).name, *words]
                self.procs[n] = sp.Popen(argv, stdout=log, stderr=log, env=env)
            self.note("start", node=n, old=n in self.release)
            self.started[n] = raw()

    def reload(self, *ns: str) -> None:
        """A process that doesn't handle SIGHUP yet has not read its files either."""
        for n in ns:
            try:
                process = self.procs[n]
                status = Path(f"/proc/{process.pid}/status").read_text()
            except (KeyError, OSError):
                continue
            if any(int(mask, 16) & 1 for mask in re.findall(r"Sig(?:Blk|Cgt):\s*(\w+)", status)):
                process.send_signal(signal.SIGHUP)

    def drop_flows(
        self, side: list[str], others: list[str], one_in: int, seed: int
    ) -> Callable[[], object]:
        """As a dead one of parallel paths does, by addresses and ports. Returns the cure."""
        table = f"ip t{seed}"
        lines = [
            f"add table {table}",
            f"add chain {table} c {{ type filter hook prerouting priority 0; }}",
        ]
        for senders, receivers in ((side, others), (others, side)):
            sources = ",".join(f"10.2.0.{self.ip[n]}" for n in senders)
            targets = ",".join(f"10.1.0.{self.ip[n]}" for n in receivers)
            lines.append(
                f"add rule {table} c ip saddr {{ {sources} }} ip daddr {{ {targets} }} jhash ip"
                f" saddr . ip daddr . udp sport . udp dport mod {one_in} seed {seed} == 0 drop"
            )
        sp.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)
        return lambda: sp.run(["nft", f"delete table {table}"], check=True)

    def request(self) -> bytes:
        """A real one, from an agent that takes our socket for a server."""
        config = self.D / "c/hosts/a/ear.toml"
        with socket.socket(type=socket.SOCK_DGRAM) as ear:
            ear.bind(("127.0.0.1", 0))
            ear.settimeout(10)
            seeds = f'seeds = ["127.0.0.1:{ear.getsockname()[1]}"]'
            text = config.with_name("agent.toml").read_text()
            config.write_text(re.sub(r"seeds = \[[^]]*\]", seeds, text))
            argv = [B + "spanclock-agent", "--config", config, "--page", self.M / "ear.page"]
            with sp.Popen(argv, stderr=sp.DEVNULL) as agent:
                try:
                    return ear.recv(1500)
                finally:
                    agent.kill()

    def flood(self, ns: list[str], rate: int) -> sp.Popen[bytes]:
        """So many requests a second, of which a seventh goes to the servers' own ports."""
        targets = [f"10.1.0.{self.ip[n]}:{self.port[n]}" for n in ns]
        argv = [sys.executable, "-c", FLOOD, self.request().hex(), str(rate), *targets]
        self.helpers.append(sp.Popen(argv))
        return self.helpers[-1]

    def overload(self, ns: list[str]) -> Callable[[], None]:
        """Their reply threads get a small share of the core that floods them. Returns the cure."""
        (self.D / "request").write_bytes(self.request())
        cores, threads, began = os.sched_getaffinity(0), [], raw()
        core = self.R.choice(sorted(cores))
        for process in filter(None, map(self.procs.get, ns)):
            names = Path(f"/proc/{process.pid}/task").glob("*/comm")
            threads += [(process, int(p.parent.name)) for p in names if "reply" in p.read_text()]

        def place(on: set[int], nicer: int) -> None:
            for process, thread in threads:
                if process.poll() is None:
                    os.sched_setaffinity(thread, on)
                    nice = os.getpriority(os.PRIO_PROCESS, thread)
                    os.setpriority(os.PRIO_PROCESS, thread, nice + nicer)

        def udp(name: str) -> int:
            rows = [line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:")]
            return int(dict(zip(*rows))[name])

        place({core}, 3)
        dropped, taken = udp("RcvbufErrors"), udp("InDatagrams")
        argv = ["taskset", "-c", str(core), self.flooder, self.D / "request", "60"]
        self.helpers.append(flood := sp.Popen([*argv, *(f"10.1.0.{self.ip[n]}" for n in ns)]))

        def cure() -> None:
            flood.kill()
            place(cores, -3)
            times = (udp("RcvbufErrors") - dropped) / max(udp("InDatagrams") - taken, 1) + 1
            self.note("overload", began, times_capacity=round(times, 1))

        return cure

    def plan_leap(self, seconds: float) -> None:
        """Before anything starts. Sources announce it, and the servers' machines take it."""
        self.wall_shift[0] = MIDNIGHT - int(seconds * S) - time.time_ns()
        self.leap_at, self.leap_due = MIDNIGHT - self.wall_shift[0], True

        def take() -> None:
            time.sleep((self.leap_at - time.time_ns()) / S)
            self.wall_shift[0] -= S
            self.leap_due = False
            self.note("leap")

        self.true_shift = self.wall_shift[0]
        threading.Thread(target=take, daemon=True).start()

    def true_utc(self) -> int:
        now = time.time_ns()
        return now + self.true_shift - S * (0 < self.leap_at <= now)

    def add_reference(self, n: str) -> None:
        """Its chronyd sets no clock. Its source gives UTC, plus `source_error[n]`."""
        self.chronyd[n], self.source_error[n] = 7300 + self.num[n], 0
        source = socket.socket(type=socket.SOCK_DGRAM)
        source.bind((f"127.0.1.{self.num[n]}", 123))
        threading.Thread(target=self.serve_ntp, args=[n, source], daemon=True).start()
        config = self.D / f"{n}.chrony"
        config.write_text(
            f"server 127.0.1.{self.num[n]} minpoll 0 maxpoll 0\ncmdport {self.chronyd[n]}\n"
            f"bindcmdaddress /\npidfile {self.M}/{n}.pid\n"
        )
        argv = [os.environ.get("CHRONYD", "chronyd"), "-x", "-d", "-U", "-u", "root", "-f", config]
        with open(self.D / f"{n}.chrony.log", "w") as log:
            self.helpers.append(sp.Popen(argv, stderr=log, env=self.machine()))
        self.configure(n)

    def serve_ntp(self, n: str, source: socket.socket) -> None:
        while True:
            request, client = source.recvfrom(500)
            now = self.true_utc() + self.source_error[n]
            stamp = struct.pack(">Q", ((now + 2208988800 * S) << 32) // S)
            flags = 0x24 | 0x40 * self.leap_due
            head = struct.pack(">BBBbII4s", flags, 1, request[2], -20, 0, 32, b"GPS")
            source.sendto(head + stamp + request[40:48] + 2 * stamp, client)

    def window(self, h: str, scope: str) -> list[int]:
        """The count of doubtful windows, and the ends of the latest."""
        doubt = (ctypes.c_int64 * 3)()
        self.now(h, scope)
        if handle := self.handles.get((h, scope)):
            LIB.spanclock_doubtful(handle, doubt)
        return list(doubt)

    def utc(self, h: str) -> list[int] | None:
        """When a read of UTC began, its error, and by how much it missed UTC."""
        span, muted = (ctypes.c_int64 * 2)(), self.mutes[self.hosts.index(h)]
        began, before = raw(), self.true_utc()
        error = LIB.spanclock_now_utc(self.handles[h, "cluster"], span)
        before, after = sorted([before, self.true_utc()])
        miss = 0 if error else max(span[0] - after, before - span[1], 0)
        if muted & 1 or muted != self.mutes[self.hosts.index(h)]:
            return None
        return [self.hosts.index(h), began, error, miss]
