#!/usr/bin/env python3
"""take_samples.py BUILD: runs a cluster, and keeps its files as the samples of BUILD's version."""

import contextlib
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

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


def main(stack: contextlib.ExitStack) -> None:
    samples = Path(__file__).parent / spanclock("--version").split()[1]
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


if __name__ == "__main__":
    with contextlib.ExitStack() as cleanup:
        main(cleanup)
