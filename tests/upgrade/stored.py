#!/usr/bin/env python3
"""stored.py BUILD: runs BUILD's programs on what each release stored, from tests/formats."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from live import expect
from nodes import Nodes, eventually, expect_kept, expect_refusal, expect_rise, nodes_in

THIS = Path(sys.argv[1]).resolve() / "bin"
SAMPLES = Path(__file__).resolve().parents[1] / "formats"
HOSTS = {"h1": "east", "h2": "west"}


@contextlib.contextmanager
def restored(release: Path, ran: bool) -> Iterator[Nodes]:
    """The release's files from `init`, or the disks of that cluster once it had run."""
    with tempfile.TemporaryDirectory() as name:
        folder, memory = Path(name), tempfile.mkdtemp(dir="/dev/shm")
        shutil.copytree(release / "init", folder, dirs_exist_ok=True)
        servers = folder / "servers"
        if ran:
            config = shutil.copytree(servers / "s3", servers / "s4") / "server.toml"
            config.write_text(config.read_text().replace('"s3"', '"s4"')
                              .replace("0.3:2733", "0.4:2734").replace(":27332", ":27342"))
            for state in release.glob("ran/*.state"):
                shutil.copy(state, servers / state.stem / "data/state")
        for file in folder.rglob("*"):
            file.chmod(0o700)
        (folder / "cluster.json").write_text(json.dumps({
            "admin_config": f"{folder}/admin.toml",
            "runtime_dir": memory,
            "servers": [{"name": server.name,
                         "argv": ["spanclock-server", "--config", f"{server}/server.toml",
                                  "--note-dir", memory]} for server in servers.iterdir()],
            "hosts": [{"name": host, "page": f"{memory}/{host}",
                       "argv": ["spanclock-agent", "--config", f"{folder}/hosts/{site}/agent.toml",
                                "--page", f"{memory}/{host}"]} for host, site in HOSTS.items()],
        }))
        with nodes_in(folder) as nodes:
            nodes.start(THIS, *nodes.servers, *nodes.hosts)
            yield nodes


def found(release: Path) -> None:
    with restored(release, ran=False) as nodes:
        if nodes.ask(THIS, "settings", "show")["feature_level"] == 1:
            expect_refusal(nodes, THIS, "--feature-level", "settings", "set",
                           "--unmasked-site", "east")
            expect_refusal(nodes, THIS, "--feature-level", "member", "add", "d1", "--site", "d",
                           "--address", "127.77.0.5:27350", "--no-files")
        nodes.ask(THIS, "found")
        nodes.await_health(THIS)
        expect_rise(nodes, THIS, unmasked=["west"])


def go_on(release: Path) -> None:
    before = json.loads((release / "ran/status.json").read_text())
    with restored(release, ran=True) as nodes:
        eventually(lambda: "--no-host-survived" in nodes.admin(THIS, "status").stdout,
                   "it asks whether a host has survived")
        expect_kept(before, nodes.ask(THIS, "status"))
        recover = "recover", "--no-host-survived", "--trust-wall-clocks", "--yes"
        if before["settings"].get("feature_level", 1) < 3:
            (wait,) = nodes.ask(THIS, "status")["waits"]
            expect(not wait.get("left_ns") and "--trust-wall-clocks" in wait["remedy"],
                   "it counts down to no era, and names the word")
            expect_refusal(nodes, THIS, "add --trust-wall-clocks",
                           "recover", "--no-host-survived", "--yes")
        nodes.ask(THIS, *recover)
        if release.name == "0.1.0":  # whose disks don't say how the wall clocks stood
            (wait,) = nodes.ask(THIS, "status")["waits"]
            expect(0 < wait["left_ns"] < 3600e9, "it counts down to a new era")
            nodes.ask(THIS, "recover", "--down-for", "2h", "--yes")
        nodes.await_health(THIS)
        after = nodes.ask(THIS, "status")
        expect_kept(before, after)
        expect(after["era"] > before["era"], "a later era has begun")
        expect_rise(nodes, THIS, unmasked=before["settings"].get("unmasked_sites", []))


def convert(used: Path) -> None:
    then = json.loads((used / "utc.json").read_text())
    now = json.loads(subprocess.check_output([THIS / "spanclock", "utc", "convert", "--json",
                                              "--log", used / "utc", str(then["stamp"])]))
    expect(now | then["utc"] == now, f"the log gives {then['utc']} as it did, and not {now}")


def audit(kept: Path) -> None:
    def order(*arguments: str | Path) -> Any:
        return json.loads(subprocess.check_output([THIS / "spanclock", "order", "--json",
                                                   *arguments]))

    joined = order("--join", *sorted(kept.glob("report-*.json")))
    expect(joined["events"] == 4 and joined["verdict"] == "proved", f"reports join, not: {joined}")
    listed = order(kept / "ledger-1.jsonl", "--doubtful", kept / "doubtful.jsonl")
    expect(listed["verdict"] == "proved", f"the list clears its host's events, not: {listed}")


if __name__ == "__main__":
    # The samples fix the servers' addresses and keys, so two runs on one network would meet.
    if sys.argv[2:] != ["inside"]:
        os.execvp("unshare", ["unshare", "--net", "--map-root-user", sys.executable, *sys.argv,
                              "inside"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for samples in sorted(folder.parent for folder in SAMPLES.glob("*/ran")):
        found(samples)
        go_on(samples)
        if samples.name != "0.1.0":  # which had no UTC
            convert(samples / "used")
        if (samples / "kept").exists():
            audit(samples / "kept")
        print(f"What {samples.name} stored has opened")
