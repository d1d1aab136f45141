"""A local cluster whose nodes can each run any release, with readers on every host."""

import bisect
import collections
import contextlib
import itertools
import json
import re
import shutil
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from live import expect, running

PATIENCE_S = 60


class Read(NamedTuple):
    """A row from reader.cc."""

    start: int
    end: int
    earliest: int
    latest: int
    remote: int
    error: int


Reads = dict[str, list[Read]]  # by the name of their scope


def eventually(holds: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        expect(time.monotonic() < deadline, what)
        time.sleep(0.1)


def out_of_order(reads: list[Read]) -> int:
    """How many lie wholly below one that had ended before they began."""
    ended = sorted(reads, key=lambda read: read.end)
    ends = [read.end for read in ended]
    highest = list(itertools.accumulate((read.earliest for read in ended), max, initial=0))
    return sum(read.latest < highest[bisect.bisect_left(ends, read.start)] for read in reads)


def expect_kept(before: Any, after: Any) -> None:
    for key in ("name", "site", "address", "wan_address"):
        expect([member[key] for member in after["members"]] ==
               [member[key] for member in before["members"]], f"each member keeps its {key}")
    level = {"feature_level": after["settings"]["feature_level"]}
    risen = level["feature_level"] > before["settings"].get("feature_level", 1)
    expect(after["settings"] | before["settings"] | level == after["settings"],
           "the settings are kept")
    expect(after["roster_version"] == before["roster_version"] or
           (risen and level["feature_level"] == 5), "so is the roster's version, but for the rise")
    expect(after["epoch"] > before["epoch"], "the epoch rises")


def judge(scopes: Reads) -> str:
    reads = [read for scope in scopes.values() for read in scope]
    refused = collections.Counter(read.error for read in reads if read.error != 0)
    expect(not refused, f"no read is refused, and not these by error: {refused}")
    for name, scope in scopes.items():
        expect(out_of_order(scope) == 0, f"all reads in scope {name} are in order")
    widest = max(read.latest - read.earliest for read in reads if not read.remote) / 2e6
    return (f"{len(reads)} recorded reads in {len(scopes)} scope(s), none refused or out of order; "
            f"the largest half-width on a page was {widest:.2f} ms")


def build_reader(release: Path, program: Path) -> Path:
    """Against that release's header and library."""
    cache = (release.parent / "CMakeCache.txt").read_text()
    source = re.findall("^CMAKE_HOME_DIRECTORY:INTERNAL=(.*)", cache, re.MULTILINE)[0]
    subprocess.run(["c++", "-std=c++20", "-O2", Path(__file__).with_name("reader.cc"),
                    f"-I{source}/include", f"-L{release.parent}/lib", "-lspanclock", "-o", program],
                   check=True)
    return program


class Nodes:
    """A release is the folder of its programs."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.manifest = json.loads((folder / "cluster.json").read_text())
        self.servers = {node["name"]: node for node in self.manifest["servers"]}
        self.hosts = {node["name"]: node for node in self.manifest["hosts"]}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, release: Path, *names: str) -> None:
        for name in names:
            program, *arguments = (self.servers | self.hosts)[name]["argv"]
            with open(self.folder / f"{name}.log", "wb") as log:
                self.processes[name] = subprocess.Popen(
                    [release / Path(program).name, *arguments], stderr=log)

    def stop(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            expect(self.processes.pop(name).wait() == 0, f"{name} stops cleanly")

    def log(self, name: str) -> str:
        """Since its last start."""
        return (self.folder / f"{name}.log").read_text()

    def admin(self, release: Path, *arguments: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            [release / "spanclock", *arguments, "--config", self.manifest["admin_config"]],
            text=True, capture_output=True)

    def ask(self, release: Path, *arguments: str) -> Any:
        done = self.admin(release, *arguments, "--json")
        expect(done.returncode == 0, f"{arguments} succeeds, and not: {done.stderr}")
        return json.loads(done.stdout)

    def remove(self, release: Path, name: str) -> None:
        self.ask(release, "member", "remove", name)
        self.stop(name)
        del self.servers[name]

    def stamp(self, release: Path) -> int:
        now = subprocess.check_output(
            [release / "spanclock", "now", "--json", "--page", self.hosts["h1"]["page"]])
        return int(json.loads(now)["latest_ns"])

    def await_health(self, release: Path) -> None:
        eventually(lambda: self.admin(release, "status", "--check").returncode == 0,
                   "the servers are healthy")
        for host in self.hosts:
            eventually(lambda: re.search("synced|unmasked", self.log(host)), f"{host} has synced")

    @contextlib.contextmanager
    def reading(self, this: Path, old: Path, oldest: Path, reads: Reads,
                region: str) -> Iterator[None]:
        """A program built against the old release reads with each library, on every host and
        remotely. Those built against this release and the oldest read beside it."""
        old_program = build_reader(old, self.folder / "old_reader")
        stays, relinked, rebuilt = ((old_program, old), (old_program, this),
                                    (this.parent / "tests/upgrade_reader", this))
        aged = build_reader(oldest, self.folder / "oldest_reader"), oldest
        jobs = [("cluster", reader, "remote", self.folder / "hosts/a/agent.toml")
                for reader in (stays, relinked, aged)]
        jobs.append(("cluster", aged, "page", self.hosts["h1"]["page"]))
        for host in self.hosts.values():
            jobs += [("cluster", reader, "page", host["page"]) for reader in (stays, rebuilt)]
            jobs += [(host["site"], stays, "site", host["page"]),
                     (region, relinked, region, host["page"])]
        with contextlib.ExitStack() as stack:
            files = [stack.enter_context(tempfile.TemporaryFile()) for _ in jobs]
            readers = [subprocess.Popen([program, kind, path], stdout=file,
                                        env={"LD_LIBRARY_PATH": release.parent / "lib"})
                       for (_, (program, release), kind, path), file in zip(jobs, files)]
            try:
                yield
                expect(all(reader.poll() is None for reader in readers), "the readers run")
            finally:
                for reader in readers:
                    reader.kill()
                    reader.wait()
            for (scope, *_), file in zip(jobs, files):
                file.seek(0)
                rows = [Read(*row) for row in struct.iter_unpack("<6q", file.read())]
                expect(len(rows) > 0, "each reader has read")
                reads.setdefault(scope, []).extend(rows)


def expect_rise(nodes: Nodes, release: Path, unmasked: list[str]) -> None:
    """To the level that the servers offer, with no command. The same sites stay unmasked."""
    (offered,) = {member["feature_level"] for member in nodes.ask(release, "status")["members"]}
    eventually(lambda: nodes.ask(release, "settings", "show")["feature_level"] == offered,
               f"the level rises to {offered}")
    nodes.await_health(release)
    after = nodes.ask(release, "status")
    expect(after["settings"]["unmasked_sites"] == unmasked, f"the settings list {unmasked}")
    expect([site["name"] for site in after["sites"] if site["unmasked"]] == unmasked,
           f"{unmasked} are unmasked")
    expect(all(scope["steered"] for scope in after["scopes"]), "each scope steers itself")


def expect_refusal(nodes: Nodes, release: Path, words: str, *arguments: str) -> None:
    done = nodes.admin(release, *arguments)
    expect(done.returncode in (1, 2) and words in done.stderr,
           f"{arguments} is refused with '{words}', and not: {done.stderr}")


@contextlib.contextmanager
def nodes_in(folder: Path) -> Iterator[Nodes]:
    """Those that its cluster.json lists. None outlives this."""
    nodes = Nodes(folder)
    try:
        yield nodes
    except BaseException:
        for name in nodes.processes:
            print(f"--- {name}\n{nodes.log(name)}")
        raise
    finally:
        for process in nodes.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(nodes.manifest["runtime_dir"], ignore_errors=True)


@contextlib.contextmanager
def laid_out(release: Path, servers: int, sites: int) -> Iterator[Nodes]:
    """The servers and four hosts, dealt over the sites, founded by `release`, and now stopped."""
    with tempfile.TemporaryDirectory() as folder:
        with running(release / "spanclock", "cluster", "up", "--dir", folder,
                     f"--servers={servers}", "--hosts=4", f"--sites={sites}") as up:
            expect(up.stdout is not None and up.stdout.readline().startswith("ready"), "it starts")
        with nodes_in(Path(folder)) as nodes:
            yield nodes
