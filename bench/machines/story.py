#!/usr/bin/env python3
"""Plays a story of faults on separate machines, with every read checked.

  story.py plan STORY ADDRESSES PLAN --bin BIN    once. Copy the folder PLAN to every machine
  story.py play PLAN INDEX START RESULTS --bin BIN    on each machine. START is a Unix second

ADDRESSES has a line for each machine, in the story's order: each site's servers, then the machines
of its hosts. INDEX counts those lines from 0. Wall clocks must agree within a tenth of a second.
A story kills servers by name, by site or as "steerer". Delays and cuts of the network are yours to
impose. Each run needs a new plan, since a cluster is founded once. Judge it with report.py.

A plan's --scale multiplies each site's hosts. Its --max-requests-per-s declares every server's
capacity, which shows whether a lower load than the one that servers choose would be narrower.
"""

import argparse
import json
import lzma
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

Table = dict[str, Any]

CHAIN_PORT = 7350
HOSTS_START_S = 5  # after the servers
PEERS = 3  # in each scope


def machines_of(story: Table, addresses: list[str]) -> list[Table]:
    machines = []
    for site in story["site"]:
        name, count = site["name"], site.get("machines", 0)
        regions = [region["name"] for region in story.get("region", []) if name in region["sites"]]
        place = {"site": name, "region": regions[0] if regions else ""}
        machines += [place | {"server": f"{name}{n + 1}"} for n in range(site["servers"])]
        machines += [place | {"hosts": (site["hosts"] + n) // count} for n in range(count)]
    if len(machines) != len(addresses):
        raise SystemExit(f"the story needs {len(machines)} addresses, and has {len(addresses)}")
    for machine, address in zip(machines, addresses):
        machine["address"] = address
    crowded = [machine for machine in machines if "hosts" in machine]
    for machine in crowded:
        others = [other for other in crowded if other is not machine]
        groups = [[o for o in others if o[key] == machine[key]] for key in ("site", "region")]
        drawn = [random.sample(group, min(PEERS, len(group))) for group in [*groups, others]]
        machine["peers"] = sorted({peer["address"] for group in drawn for peer in group})
    return machines


def plan(
    story_file: Path,
    addresses: Path,
    folder: Path,
    programs: Path,
    scale: float,
    max_requests_per_s: int | None,
) -> None:
    story = tomllib.loads(story_file.read_text())
    for site in story["site"]:
        site["hosts"] = round(site.get("hosts", 0) * scale)
    story["machines"] = machines_of(story, addresses.read_text().split())
    words = [programs / "spanclock", "init", "--dir", folder, *story.get("init", [])]
    for machine in story["machines"]:
        if "server" in machine:
            words += ["--server", "{server},{site},{address}".format(**machine)]
    for region in story.get("region", []):
        words += ["--region", ",".join([region["name"], *region["sites"]])]
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
    if max_requests_per_s is not None:
        for config in folder.glob("servers/*/server.toml"):
            config.write_text(f"max_requests_per_s = {max_requests_per_s}\n{config.read_text()}")
    (folder / "story.json").write_text(json.dumps(story))


def sleep_until(second: float) -> None:
    time.sleep(max(second - time.time(), 0))


def datagrams_received() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, counts = (line.split() for line in lines if line.startswith("Udp:"))
    return int(counts[names.index("InDatagrams")])


class Part:
    """One machine's share of a story."""

    def __init__(self, folder: Path, index: int, start: int, results: Path, programs: Path) -> None:
        self.folder, self.start, self.results, self.programs = folder, start, results, programs
        self.story = json.loads((folder / "story.json").read_text())
        self.machine = self.story["machines"][index]
        self.zero = start + self.story["lead_s"]
        self.end = self.zero + self.story["duration_s"]
        results.mkdir(parents=True)
        self.log = open(results / "log", "a", buffering=1)

    def play(self) -> None:
        watcher = threading.Thread(target=self.watch_processors, daemon=True)
        watcher.start()
        self.open_paths()
        if "server" in self.machine:
            with tempfile.TemporaryDirectory() as disk:
                with tempfile.TemporaryDirectory(dir="/dev/shm") as notes:
                    self.serve(Path(disk), notes)
        else:
            self.run_hosts()
        watcher.join()

    def watch_processors(self) -> None:
        ticks, datagrams = [], []
        for second in range(self.zero, self.end + 1):
            sleep_until(second)
            with open("/proc/stat") as stat:
                ticks.append([int(word) for word in stat.readline().split()[1:9]])
            datagrams.append(datagrams_received())
        facts = self.machine | {"zero": self.zero, "cores": os.cpu_count()}
        facts |= {"ticks": ticks, "datagrams": datagrams}
        (self.results / "machine.json").write_text(json.dumps(facts))

    def open_paths(self) -> None:
        """An overlay network may take seconds to set up a path for its first packet."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
            for other in self.story["machines"]:
                if "server" in other:
                    sock.sendto(b"", (other["address"], CHAIN_PORT))

    def admin(self, *words: str) -> None:
        command = [self.programs / "spanclock", *words, "--config", self.folder / "admin.toml"]
        subprocess.run(list(map(str, command)), stdout=self.log, stderr=self.log, check=False)

    def steers(self, config: Path) -> bool:
        address = tomllib.loads(config.read_text())["http"]
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as metrics:
            return any(b'state="steering"' in line and line.endswith(b" 1\n") for line in metrics)

    def serve(self, disk: Path, notes: str) -> None:
        name, config = self.machine["server"], disk / "server.toml"
        shutil.copytree(self.folder / "servers" / name, disk, dirs_exist_ok=True)
        command = [self.programs / "spanclock-server", "--config", config, "--note-dir", notes]

        def start_at(second: float) -> subprocess.Popen[bytes]:
            sleep_until(second)
            return subprocess.Popen(list(map(str, command)), stdout=self.log, stderr=self.log)

        server = start_at(self.start)
        try:
            if name == self.story["steerer"]:
                self.admin("found")
                self.admin("steer", "transfer", name)
            for kill in self.story["kill"]:
                at = self.zero + kill["at_s"]
                # Asked any later, the next steerer might say yes too.
                sleep_until(at - 0.5)
                steerer = "steerer" in kill["servers"] and server.poll() is None
                named = name in kill["servers"] or self.machine["site"] in kill["servers"]
                if named or (steerer and self.steers(config)):
                    sleep_until(at)
                    server.kill()
                    server.wait()
                    print(f"killed at {kill['at_s']} s", file=self.log)
                    if "for_s" in kill:
                        server = start_at(at + kill["for_s"])
            sleep_until(self.end + 3)
        finally:
            server.kill()
            server.wait()

    def run_hosts(self) -> None:
        machine, record, survey = self.machine, self.results / "record", self.results / "survey"
        config = self.folder / "hosts" / machine["site"] / "agent.toml"
        command = [self.programs / "spanclock-lab", "machine", "--config", config, "--survey"]
        command += ["--hosts", machine["hosts"], "--drift-ppm", 50, "--record", record]
        command += ["--seconds", self.end - self.start, "--ready-s", self.end - self.start]
        command += ["--listen", f"{machine['address']}:{CHAIN_PORT}"]
        for peer in machine["peers"]:
            command += ["--peer", f"{peer}:{CHAIN_PORT}"]
        if self.story.get("scopes"):
            command += ["--site-scope", "--region", machine["region"]]
        sleep_until(self.start + HOSTS_START_S)
        with open(survey, "w") as lines:
            with subprocess.Popen(list(map(str, command)), stdout=lines, stderr=self.log) as lab:
                sleep_until(self.end + 0.5)
                lab.send_signal(signal.SIGINT)
        for file in record, survey:
            file.with_suffix(".xz").write_bytes(lzma.compress(file.read_bytes()))
            file.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    planning, playing = commands.add_parser("plan"), commands.add_parser("play")
    for name in "story_file", "addresses", "folder":
        planning.add_argument(name, type=Path)
    planning.add_argument("--scale", type=float, default=1)
    planning.add_argument("--max-requests-per-s", type=int)
    planning.set_defaults(run=plan)
    for name, kind in ("folder", Path), ("index", int), ("start", int), ("results", Path):
        playing.add_argument(name, type=kind)
    playing.set_defaults(run=lambda **given: Part(**given).play())
    for command in planning, playing:
        command.add_argument("--bin", dest="programs", type=Path, required=True)
    arguments = vars(parser.parse_args())
    arguments.pop("run")(**arguments)


if __name__ == "__main__":
    main()
