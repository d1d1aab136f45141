"""A cluster of real processes on loopback and software clocks, and what can be done to it."""

import contextlib
import dataclasses
import http.client
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from record import MS, READ, ROW, Entry, Row, parse_rows, real_time
from references import References
from switch import Switch

SPARES = 2
# From Linux's vmclock-abi.h: the magic number, the size and the version, and where restores count.
VMCLOCK_HEAD, VMCLOCK_GENERATION_AT = struct.pack("<IIH", 0x4B4C4356, 4096, 1), 104


@dataclasses.dataclass
class Plan:
    sites: dict[str, int]  # the number of servers in each
    hosts_per_site: int
    oscillator_ppm: int
    refuse_ms: int
    poll_ms: int
    relay_lan: bool  # lets single nodes be cut off, at the price of wider spans
    wan_ms: float  # the most extra delay on one direction of a link
    floor_ms: float = 0
    anchor_sites: tuple[str, ...] = ()
    burst: int = 20
    founders: int | None = None  # all servers, or so many; the others are added at the start
    regions: dict[str, list[str]] = dataclasses.field(default_factory=dict)  # at the start
    utc_ahead_ms: int = 0  # of this machine's wall clock

    @property
    def slew_ppm(self) -> int:
        return self.oscillator_ppm * 3 // 2

    def sources_needed(self, site: str) -> int:
        """The operator declares each site of one server unmasked, and no other."""
        return 1 if self.sites[site] == 1 else 2

    @property
    def seconds_to_refuse(self) -> float:
        return self.refuse_ms * 1000 / (self.oscillator_ppm + self.slew_ppm)


@dataclasses.dataclass(eq=False)
class Node:
    name: str
    site: str
    number: int
    argv: list[str] = dataclasses.field(default_factory=list)
    process: subprocess.Popen[bytes] | None = None
    moved: bool = False  # a server, to its second address
    elsewhere: bool = False  # a server, on its second machine

    @property
    def machine(self) -> int:
        return self.number + 100 * self.elsewhere

    @property
    def last_byte(self) -> int:
        return self.number + 100 * self.moved

    @property
    def is_host(self) -> bool:
        return self.name.startswith("h")


OUTSIDE = Node("outside", "", 254)  # to the relay, all commands and remote readers


def toml(table: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value, default=str)}\n" for key, value in table.items())


class Cluster:
    def __init__(self, plan: Plan, releases: list[Path], folder: Path,
                 switch: Switch | None) -> None:
        self.plan, self.releases, self.folder, self.switch = plan, releases, folder, switch
        self.build = releases[0]
        # Addresses of its own, so that runs can share a machine.
        first, second = random.randrange(1, 255), random.randrange(0, 254, 2)
        net = 10 if switch else 127
        self.real, self.public = f"{net}.{first}.{second}", f"{net}.{first}.{second + 1}"
        self.loopback = f"127.{first}.{second}"
        self.port = random.randrange(20000, 30000)
        self.memory = Path(tempfile.mkdtemp(prefix="spanclock-audit-", dir="/dev/shm"))
        self.entries = (folder / "entries.jsonl").open("w", buffering=1)
        self.writing = threading.Lock()
        self.helpers: dict[str, subprocess.Popen[bytes]] = {}
        sites = [site for site, count in plan.sites.items() for _ in range(count)]
        sites += [sites[0], sites[-1]]
        everyone = [Node(f"s{n}", site, n) for n, site in enumerate(sites, 1)]
        self.servers, self.spares = everyone[:-SPARES], everyone[-SPARES:]
        self.founders = self.servers[:plan.founders]
        self.hosts = [Node(f"h{n}", site, len(sites) + n)
                      for n, site in enumerate(list(plan.sites) * plan.hosts_per_site, 1)]
        self.nodes = everyone + self.hosts
        self.delays: dict[tuple[str, str], float] = {}
        self.detours: dict[tuple[int, int], float] = {}  # more delay between two nodes
        self.walls: Counter[int] = Counter()  # how far each machine's wall clock is from the date
        self.commanding = threading.Lock()
        self.cuts: set[tuple[int, int]] = set()
        self.weather = {"loss": 0.0, "jitter": 0.0, "replay": 0.0}
        self.references = References(time.time_ns() + plan.utc_ahead_ms * MS - real_time())

    def enter(self, what: str, start: int | None = None, **details: Any) -> None:
        end = real_time()
        with self.writing:
            print(json.dumps({"what": what, "start": start or end, "end": end, **details}),
                  file=self.entries)

    @contextlib.contextmanager
    def window(self, what: str, **details: Any) -> Iterator[None]:
        start = real_time()
        try:
            yield
        finally:
            self.enter(what, start, **details)

    def address(self, server: Node, site: str) -> str:
        direct = site == server.site and not self.plan.relay_lan
        return f"{self.real if direct else self.public}.{server.last_byte}:{self.port}"

    def http(self, server: Node) -> str:
        return f"{self.real}.{server.last_byte}:{self.port + 2}"

    def page(self, host: Node) -> Path:
        return self.memory / f"{host.name}.page"

    def segments(self, host: Node) -> Path:
        return self.memory / f"{host.name}.clockbound"

    def program(self, name: str) -> Path:
        """Of any release, as in an upgrade that is rolled forward and back."""
        return random.choice(self.releases) / "bin" / name

    def vmclock(self, node: Node) -> Path:
        return self.memory / f"{node.name}.vmclock"

    def note(self, server: Node) -> Path:
        return self.memory / server.name

    def disk(self, server: Node) -> Path:
        return self.folder / "files/servers" / server.name / "data"

    def site_config(self, site: str) -> Path:
        return self.folder / "files/hosts" / site / "agent.toml"

    def describe(self) -> str:
        plan = self.plan
        text = "[settings]\n" + toml({
            "oscillator_ppm": plan.oscillator_ppm, "slew_ppm": plan.slew_ppm,
            "refuse_ms": plan.refuse_ms, "poll_ms": plan.poll_ms,
            "unmasked_sites": [site for site in plan.sites
                               if sum(server.site == site for server in self.founders) == 1],
            **({"anchor_sites": plan.anchor_sites} if plan.anchor_sites else {})})
        for server in self.founders:
            text += "[[server]]\n" + toml(self.member(server))
        for site in plan.sites:
            text += "[[site]]\n" + toml({"name": site})
            for other in plan.sites:
                if plan.floor_ms and other < site:
                    text += "[[floor]]\n" + toml({"between": [site, other],
                                                  "floor_ms": plan.floor_ms})
        return text

    def member(self, server: Node) -> Entry:
        return {"name": server.name, "site": server.site,
                "address": self.address(server, server.site),
                "wan_address": self.address(server, "")}

    def point_agent_at(self, host: Node, site_config: Path) -> None:
        """For its next start."""
        shared = tomllib.loads(site_config.read_text())
        (self.folder / f"{host.name}.toml").write_text(toml({
            "site": shared["site"], "seeds": shared["seeds"], "name": host.name,
            "keys": site_config.parent / shared["keys"], "vmclock": self.vmclock(host),
            "ntp": f"{self.loopback}.{host.number}:{self.port}",
            "clockbound_dir": self.segments(host)}))

    def configure(self, node: Node) -> None:
        clock = f"{self.memory}/clocks#{node.machine}"
        config = self.folder / f"{node.name}.toml"
        if node.is_host:
            self.point_agent_at(node, self.site_config(node.site))
            node.argv = ["spanclock-agent", "--software-clock", clock, "--config", str(config),
                         "--page", str(self.page(node)), "--listen", f"{self.real}.{node.number}:0"]
            return
        config.write_text(toml({
            **self.member(node), "listen": f"{self.real}.{node.last_byte}:{self.port}",
            "seeds": [self.address(each, node.site) for each in self.servers if each is not node],
            "keys": "files/servers/s1/server.keys", "data_dir": self.disk(node),
            "note_dir": self.note(node), "reply_threads": 1,
            "vmclock": self.vmclock(node),
            "chronyd": f"{self.loopback}.{node.number}:{self.port + 3}", "leap_list": "none",
            **({"xdp_interface": "eth0", "http": self.http(node)} if self.switch else {}),
        }) + "[testing]\n" + toml({"software_clock": clock, "events": f"{node.name}.events"}))
        node.argv = ["spanclock-server", "--config", str(config)]

    def init(self, folder: Path, *words: object) -> None:
        subprocess.run([self.build / "bin/spanclock", "init", "--dir", folder, *map(str, words)],
                       check=True, capture_output=True)

    def set_up(self) -> None:
        self.enter("plan", **dataclasses.asdict(self.plan), slew_ppm=self.plan.slew_ppm,
                   utc_base=self.references.utc_base)
        if self.switch:
            self.switch.lay_out(self.real, self.public,
                                [server.number for server in self.servers + self.spares])
        (self.folder / "cluster.toml").write_text(self.describe())
        self.init(self.folder / "files", "--from", self.folder / "cluster.toml")
        for site in self.plan.sites:
            nearest = sorted(self.servers, key=lambda server: server.site != site)
            self.site_config(site).write_text(toml({
                "site": site, "keys": "host.keys",
                "seeds": [self.address(server, site) for server in nearest]}))
        (self.folder / "files/admin.toml").write_text(toml({
            "keys": "admin.keys", "seeds": [self.address(server, "") for server in self.servers]}))
        for node in self.nodes:
            self.vmclock(node).write_bytes(VMCLOCK_HEAD.ljust(4096, b"\0"))
            self.configure(node)
        for server in self.servers + self.spares:
            self.references.add(server.name, f"{self.loopback}.{server.number}", self.port + 3)
        self.help("bend", self.build / "tests/audit_bend", self.memory / "clocks", 256)
        self.help("relay", self.build / "tests/audit_relay", self.real, self.public, self.port,
                  len(self.servers) + SPARES)
        self.apply_network()

    def staging_config(self, site: str) -> Path:
        """Of another cluster, with a server in each site. It starts when it is first asked for."""
        files = self.folder / "staging"
        if not files.exists():
            servers = [Node(f"s{n}", own, 200 + n) for n, own in enumerate(self.plan.sites, 1)]
            self.init(files, "--oscillator-ppm", self.plan.oscillator_ppm,
                      "--slew-ppm", self.plan.slew_ppm, "--poll-ms", self.plan.poll_ms,
                      *(f"--unmasked-site={each.site}" for each in servers),
                      *(f"--server={each.name},{each.site},{self.real}.{each.number}:{self.port}"
                        for each in servers))
            for each in servers:
                config = files / "servers" / each.name / "server.toml"
                own = tomllib.loads(config.read_text())
                own["note_dir"] = self.memory / str(each.number)
                del own["http"]
                config.write_text(toml(own) + "[testing]\n" + toml(
                    {"software_clock": f"{self.memory}/clocks#{each.number}"}))
                self.tell("bend", f"{each.number} wall {-30 * MS}")
                with config.with_suffix(".log").open("wb") as log:
                    self.helpers[f"staging-{each.name}"] = subprocess.Popen(
                        [self.build / "bin/spanclock-server", "--config", config], stderr=log)
            self.command("found", "--config", files / "admin.toml")
        return files / "hosts" / site / "agent.toml"

    def help(self, name: str, *argv: object) -> None:
        with (self.folder / f"{name}.log").open("wb") as log:
            self.helpers[name] = subprocess.Popen([str(word) for word in argv], stderr=log,
                                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def tell(self, name: str, line: str) -> None:
        helper = self.helpers[name]
        assert helper.stdin and helper.stdout
        helper.stdin.write(line.encode() + b"\n")
        helper.stdin.flush()
        if helper.stdout.readline() != b"done\n":
            raise RuntimeError(f"the {name} helper has ended")

    def start_clients(self) -> None:
        for host in self.hosts:
            self.start_client(host.name, "page", self.page(host), self.plan.burst,
                              f"{self.loopback}.{host.number}", self.port, self.segments(host))
        for site in self.plan.sites:
            self.start_client(f"remote-{site}", "remote", self.site_config(site))

    def start_client(self, name: str, mode: str, path: Path, *more: object) -> None:
        libraries = random.choice(self.releases) / "lib"
        with (self.folder / f"{name}.rows").open("wb") as rows:
            self.helpers[name] = subprocess.Popen(
                [self.build / "tests/audit_client", mode, path, *map(str, more)], stdout=rows,
                env={**os.environ, "SPANCLOCK_PAGE": str(path), "LD_LIBRARY_PATH": str(libraries)})

    def close(self) -> None:
        for name, helper in reversed(self.helpers.items()):
            self.end(name, helper)
        for node in self.nodes:
            self.kill(node)
        if self.switch:
            self.switch.close()
        self.references.close()
        self.entries.close()
        shutil.rmtree(self.memory)

    def end(self, name: str, process: subprocess.Popen[bytes]) -> None:
        if process.poll() is not None:
            self.enter("failure", text=f"{name} ended by itself, with {process.returncode}")
        process.kill()
        process.wait()

    def start(self, node: Node) -> None:
        if node.process is None:
            program = self.program(node.argv[0])
            self.enter("start", node=node.name, program=str(program))
            place = self.switch.way_into(node.number) if self.switch and not node.is_host else []
            with (self.folder / f"{node.name}.log").open("ab") as log:
                node.process = subprocess.Popen([*place, program, *node.argv[1:]],
                                                stdout=log, stderr=log)

    def kill(self, node: Node) -> None:
        if node.process is not None:
            self.end(node.name, node.process)
            node.process = None
            self.enter("kill", node=node.name)

    def pause(self, node: Node, readers_too: bool = False) -> None:
        for process in (node.process, self.helpers.get(node.name) if readers_too else None):
            if process is not None and process.poll() is None:
                process.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self.enter("pause", node=node.name)

    def resume(self, node: Node) -> None:
        for process in (node.process, self.helpers.get(node.name)):
            if process is not None:
                process.send_signal(signal.SIGCONT)
        self.enter("resume", node=node.name)

    def bend(self, node: Node, verb: str, amount: int = 0) -> None:
        with self.window("bend", node=node.name, verb=verb, amount=amount):
            self.tell("bend", f"{node.machine} {verb} {amount}")
        if verb in ("wall", "all"):
            self.walls[node.machine] += amount

    def announce_restore(self, node: Node) -> None:
        with self.vmclock(node).open("r+b") as device:
            device.seek(VMCLOCK_GENERATION_AT)
            device.write(random.randbytes(8))
        self.enter("restore", node=node.name)

    def set_walls(self, date: int) -> None:
        for server in self.servers + self.spares:
            self.bend(server, "wall", date - time.time_ns() - self.walls[server.machine])

    def power_off(self, node: Node) -> None:
        self.kill(node)
        self.bend(node, "reboot")
        for memory in self.note(node), self.segments(node):
            shutil.rmtree(memory, ignore_errors=True)

    def saved_state(self, server: Node) -> bytes | None:
        state = self.disk(server) / "state"
        return state.read_bytes() if state.exists() else None

    def replace_disk(self, server: Node, state: bytes | None) -> None:
        self.kill(server)
        with contextlib.suppress(FileNotFoundError):  # an operator archives these
            (self.disk(server) / "utc").rename(self.folder / f"files/utc-{real_time()}")
        shutil.rmtree(self.disk(server), ignore_errors=True)
        if state is not None:
            self.disk(server).mkdir()
            (self.disk(server) / "state").write_bytes(state)
        self.enter("disk", node=server.name, size=len(state or b""))

    def apply_network(self) -> None:
        links = [f"{self.weather['jitter'] * MS} {self.weather['replay']}"]
        for one in self.nodes:
            for two in self.nodes:
                delay = 0.0 if one.site == two.site else (
                    self.plan.floor_ms + self.delays.get((one.site, two.site), 0))
                delay += self.detours.get((one.number, two.number), 0)
                loss = 1 if (one.number, two.number) in self.cuts else self.weather["loss"]
                links.append(f"{one.number} {two.number} {delay * MS} {loss}")
            # A remote reader claims a site, so it too must not beat a floor.
            for ends in ((one.number, OUTSIDE.number), (OUTSIDE.number, one.number)):
                links.append(f"{ends[0]} {ends[1]} {self.plan.floor_ms * MS} "
                             f"{int(ends in self.cuts)}")
        self.tell("relay", " ".join(links))
        self.enter("network", cuts=sorted(self.cuts), weather=self.weather,
                   delays={">".join(pair): delay for pair, delay in self.delays.items()})

    def cut(self, side: list[Node], others: list[Node] | None = None, both: bool = True) -> None:
        for one in side:
            for two in others or [node for node in self.nodes if node not in side]:
                self.cuts.add((one.number, two.number))
                if both:
                    self.cuts.add((two.number, one.number))
        self.apply_network()

    @contextlib.contextmanager
    def only_hosts_call(self) -> Iterator[None]:
        """Commands and remote readers end a rebooted server's wait, but know of no change."""
        remote = [helper for name, helper in self.helpers.items() if name.startswith("remote")]
        with self.commanding, contextlib.ExitStack() as stack:
            for helper in remote:
                helper.send_signal(signal.SIGSTOP)
                stack.callback(helper.send_signal, signal.SIGCONT)
            yield

    def command(self, *words: object) -> tuple[int, Entry]:
        done = subprocess.run([self.program("spanclock"), *map(str, words), "--json"],
                              capture_output=True, text=True, timeout=120)
        if done.returncode not in (0, 1, 3):
            self.enter("failure", text=f"{words} ended with {done.returncode}: {done.stderr}")
        return done.returncode, json.loads(done.stdout or "{}")

    def admin(self, *words: object, timeout: float = 5) -> tuple[int, Entry]:
        start = real_time()
        code, answer = self.command(*words, "--config", self.folder / "files/admin.toml",
                                    "--timeout", timeout)
        if words != ("status",):
            self.enter("admin", start, words=list(map(str, words)), code=code, answer=answer)
        return code, answer

    def status(self) -> Entry:
        start = real_time()
        answer = self.admin("status", timeout=1.5)[1]
        status = {key: answer.get(key) for key in
                  ("steerer", "epoch", "era", "roster_version", "drift_bound_ppm", "waits")}
        status["members"] = {member["name"]: [member["state"], member.get("half_width_ns")]
                             for member in answer.get("members", [])}
        status["homes"] = {member["name"]: member["site"] for member in answer.get("members", [])}
        spans = {member["name"]: [member, *(member.get("scopes", {}).get(kind, {})
                                            for kind in ("region", "site"))]
                 for member in answer.get("members", [])}
        status["widths"] = {name: [span.get("half_width_ns") for span in own]
                            for name, own in spans.items()}
        status["recovery_ns"] = [max((span.get("parts") or {}).get("recovery_ns", 0)
                                     for span in of_scope) for of_scope in zip(*spans.values())]
        status["anchors"] = [name for site in answer.get("sites", []) for name in site["anchors"]]
        status["regions"] = {region["name"]: region["sites"]
                             for region in answer.get("settings", {}).get("regions", [])}
        self.enter("status", start, **status)
        return status

    def count_fast_replies(self) -> None:
        """Sockets would give the same answers, so only a count shows the way that they took."""
        for server in self.servers:
            page = http.client.HTTPConnection(self.http(server), timeout=10)
            page.request("GET", "/metrics")
            count = re.findall(r"\nspanclock_server_xdp_requests_total\S* (\S+)",
                               page.getresponse().read().decode())
            if float(count[0]) > 0:
                return
        self.enter("failure", text="no server has answered by AF_XDP")

    def ask(self, kind: int, client: str, *words: object) -> bool:
        start = real_time()
        code, span = self.command(*words)
        if code == 0:
            self.enter("span", start, kind=kind, client=client, **span)
        return code == 0

    def change(self, verb: str, server: Node, timeout: float = 5) -> bool:
        member = self.member(server)
        words = ["--if-present"] if verb == "remove" else [
            "--no-files", "--site", server.site, "--address", member["address"],
            "--wan-address", member["wan_address"]]
        start = real_time()
        code = self.admin("member", verb, server.name, *words, timeout=timeout)[0]
        self.enter("change", start, verb=verb, node=server.name, acknowledged=code == 0)
        return code == 0

    def latest_read(self, host: Node, scope: int) -> Row | None:
        with (self.folder / f"{host.name}.rows").open("rb") as rows:
            rows.seek(max(rows.seek(0, os.SEEK_END) // ROW.size - 100, 0) * ROW.size)
            reads = [row for row in parse_rows(rows.read(), host.name)
                     if row.kind == READ and row.scope == scope]
        return reads[-1] if reads and real_time() - reads[-1].end < 500 * MS else None
