#!/usr/bin/env python3
"""take_samples.py BUILD: runs clusters, and keeps their files as the samples of BUILD's version.

It takes only the samples that the version lacks.
"""

import contextlib
import json
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))
from utc_reference import reference  # noqa: E402

BIN = Path(sys.argv[1]).resolve() / "bin"
SERVERS = {"s1": "east", "s2": "east", "s3": "west", "s4": "west"}
FIRST_SLOT = 4096  # in a note file


def spanclock(*arguments: str | Path) -> str:
    return subprocess.run([BIN / "spanclock", *arguments], check=True, text=True,
                          stdout=subprocess.PIPE).stdout


def address(name: str) -> str:
    return f"127.77.0.{name[1]}:273{name[1]}0"


def note_in_first_slot(server: "subprocess.Popen[bytes]", file: Path) -> bytes:
    """The second slot lies a mebibyte into the file."""
    while True:
        server.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        note = file.read_bytes()
        server.send_signal(signal.SIGCONT)
        _, slot, size = struct.unpack_from("<IIQ", note)
        if slot == 0:
            return note[:FIRST_SLOT + size]
        time.sleep(0.03)


def take_init_and_ran(samples: Path, stack: contextlib.ExitStack) -> None:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
    notes = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    admin = ["--config", str(folder / "admin.toml")]
    running: dict[str, subprocess.Popen[bytes]] = {}

    def start(name: str) -> None:
        running[name] = stack.enter_context(subprocess.Popen(
            [BIN / "spanclock-server", "--config", folder / "servers" / name / "server.toml",
             "--note-dir", notes]))
        stack.callback(running[name].kill)

    *founders, joiner = SERVERS
    spanclock("init", "--dir", folder, "--place", "east,40.5,-74.25", "--floor", "east,west,0",
              "--anchor-sites", "east,west", "--poll-ms", "100", "--unmasked-site", "west",
              *(f"--server={name},{SERVERS[name]},{address(name)}" for name in founders))
    shutil.copytree(folder, samples / "init", dirs_exist_ok=True)
    for name in founders:
        start(name)
    spanclock("found", *admin)
    add = ["member", "add", joiner, "--site", SERVERS[joiner], "--address", address(joiner), *admin]
    spanclock(*add, "--files-only")
    start(joiner)
    spanclock(*add)
    spanclock("settings", "set", "--frame-ms", "40", "--region", "both,east,west", *admin)
    spanclock("steer", "transfer", *admin)
    time.sleep(3)
    ran = samples / "ran"
    ran.mkdir(exist_ok=True)
    (ran / "status.json").write_text(spanclock("status", "--json", "--check", *admin))
    for name, server in running.items():
        shutil.copy(folder / "servers" / name / "data/state", ran / f"{name}.state")
        note = note_in_first_slot(server, next(notes.glob(f"*-{name}.note")))
        (ran / f"{name}.note").write_bytes(note)


def take_used(samples: Path, stack: contextlib.ExitStack) -> None:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    up = stack.enter_context(subprocess.Popen(
        [BIN / "spanclock", "cluster", "up", "--dir", folder, "--servers=3", "--sites=1",
         "--hosts=1"], stdout=subprocess.PIPE))
    stack.callback(up.terminate)
    assert up.stdout is not None and up.stdout.readline().startswith(b"ready")
    manifest = json.loads((folder / "cluster.json").read_text())
    page, logs = manifest["hosts"][0]["page"], folder / "servers/s1/data/utc"
    used = samples / "used"
    used.mkdir()
    with reference(BIN / "spanclock", folder):
        time.sleep(3)  # the log has an entry for each second
        stamp = json.loads(spanclock("now", "--json", "--page", page))["latest_ns"]
        time.sleep(3)
        (used / "status.json").write_text(
            spanclock("status", "--json", "--config", manifest["admin_config"]))
        shutil.copy(page, used / "page")
    shutil.copytree(logs, used / "utc")
    converted = json.loads(spanclock("utc", "convert", "--json", "--log", logs, str(stamp)))
    (used / "utc.json").write_text(json.dumps({"stamp": stamp, "utc": converted}) + "\n")
    for file in folder.glob("admin.toml.*"):
        shutil.copy(file, used)


def take_kept(samples: Path, stack: contextlib.ExitStack) -> None:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
    memory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    sites = {"s1": "east", "s2": "west", "s3": "north"}
    page, kept = memory / "page", samples / "kept"

    def start(program: str, config: str, *options: str | Path) -> None:
        node = subprocess.Popen([BIN / program, "--config", folder / config, *options])
        stack.callback(stack.enter_context(node).kill)

    # Loopback beats the floor, so s1 and s2 disprove it.
    spanclock("init", "--dir", folder, "--floor=east,west,5",
              *(f"--unmasked-site={site}" for site in sites.values()),
              *(f"--server={name},{site},{address(name)}" for name, site in sites.items()))
    for name in sites:
        start("spanclock-server", f"servers/{name}/server.toml", "--note-dir", memory)
    spanclock("found", "--config", folder / "admin.toml")
    start("spanclock-agent", "hosts/east/agent.toml", "--page", page,
          "--data-dir", folder / "agent")
    time.sleep(10)
    kept.mkdir()
    for hour in (1, 2):
        stamps = [json.loads(spanclock("now", "--json", "--page", page)) for _ in range(2)]
        (kept / f"ledger-{hour}.jsonl").write_text("".join(
            json.dumps({"host": "h1", "earliest_ns": stamp["earliest_ns"],
                        "latest_ns": stamp["latest_ns"]}) + "\n" for stamp in stamps))
        with contextlib.chdir(kept):  # a report names its files
            report = spanclock("order", "--json", f"ledger-{hour}.jsonl")
        (kept / f"report-{hour}.json").write_text(report)
    (kept / "doubtful.jsonl").write_text(spanclock("doubtful", "--host", "h1", "--page", page))
    (kept / "status.json").write_text(
        spanclock("status", "--json", "--config", folder / "admin.toml"))
    shutil.copy(next(folder.glob("agent/*.reach")), kept / "agent.reach")
    shutil.copy(folder / "servers/s1/data/state", kept / "disproofs.state")
    shutil.copy(folder / "servers/s3/data/state", kept / "votes.state")


if __name__ == "__main__":
    release = Path(__file__).parent / spanclock("--version").split()[1]
    for sample, take in (("ran", take_init_and_ran), ("used", take_used), ("kept", take_kept)):
        if not (release / sample).exists():
            with contextlib.ExitStack() as cleanup:
                take(release, cleanup)
