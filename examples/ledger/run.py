#!/usr/bin/env python3
"""Commits to two separate PostgreSQL servers from four hosts while the steerer is killed.

A customer makes one entry after another, each at a host drawn at random, so the entries' real
order is known. It does that twice: with Spanclock's stamps and commit wait, and with wall clocks.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Callable

BUILD = Path(__file__).resolve().parents[2] / "build"
# The hosts share this machine's wall clock, so each is given an error of its own.
WALL_ERRORS_MS = [-4, 3, 1, -2]
ENTRIES = 500  # before the crash, and again after the takeover


def start(cleanup: ExitStack, command: list[Any], **options: Any) -> "subprocess.Popen[str]":
    process = cleanup.enter_context(subprocess.Popen(command, text=True, **options))
    cleanup.callback(process.send_signal, signal.SIGINT)
    return process


def repeat(step: Callable[[], object], until: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + 60
    while not until():
        if time.monotonic() > deadline:
            sys.exit(f"Gave up waiting for {what}.")
        step()


class Database:
    """A PostgreSQL server of its own, reached only through a socket in its folder."""

    def __init__(self, cleanup: ExitStack, name: str) -> None:
        self.name = name
        self.tools = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
        folder = cleanup.enter_context(tempfile.TemporaryDirectory())
        owner: dict[str, Any] = {"cwd": folder, "stdout": subprocess.DEVNULL}
        if os.geteuid() == 0:  # PostgreSQL refuses to run as root
            shutil.chown(folder, "postgres")
            owner.update(user="postgres", group="postgres", extra_groups=[])
        subprocess.run([self.tools / "initdb", "--no-sync", "--no-locale", "-A", "trust",
                        "-U", "bank", folder], check=True, **owner)
        start(cleanup, [self.tools / "postgres", "-D", folder, "-k", folder, "-p", "5432",
                        "-c", "listen_addresses=", "-c", "log_min_messages=panic"], **owner)
        self.conninfo = f"host={folder} port=5432 user=bank dbname=postgres"
        ready = [str(self.tools / "pg_isready"), "-q", "-d", self.conninfo]
        repeat(lambda: time.sleep(0.1), lambda: subprocess.call(ready) == 0, "PostgreSQL")
        self.sql("CREATE TABLE ledger (seq bigint PRIMARY KEY, host text, stamp_ns bigint)")

    def sql(self, statement: str) -> str:
        return subprocess.check_output(
            [self.tools / "psql", "-Xq", "--csv", self.conninfo, "-c", statement], text=True)


class Cluster:
    def __init__(self, cleanup: ExitStack, spanclock: Path, folder: Path) -> None:
        self.spanclock = spanclock
        up = start(cleanup, [spanclock, "cluster", "up", "--dir", folder, "--servers", "5",
                             "--hosts", str(len(WALL_ERRORS_MS)), "--drift-ppm", "100"],
                   stdout=subprocess.PIPE)
        assert up.stdout is not None
        if not any(line.startswith("ready") for line in up.stdout):
            sys.exit("The cluster did not start.")
        self.nodes = json.loads((folder / "cluster.json").read_text())

    def steerer(self) -> Any:
        status = subprocess.run(
            [self.spanclock, "status", "--config", self.nodes["admin_config"], "--json"],
            stdout=subprocess.PIPE, check=False)
        return json.loads(status.stdout)["steerer"]

    def kill(self, name: str) -> None:
        os.kill(next(s["pid"] for s in self.nodes["servers"] if s["name"] == name), signal.SIGKILL)


def make_entries(teller: Path, cluster: Cluster, databases: list[Database], wall: bool) -> int:
    with ExitStack() as cleanup:
        tellers = [
            start(cleanup, [teller, host["name"], databases[i % 2].conninfo,
                            *([str(WALL_ERRORS_MS[i])] if wall else [])],
                  env={**os.environ, "SPANCLOCK_PAGE": host["page"]},
                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for i, host in enumerate(cluster.nodes["hosts"])]
        made = 0

        def enter() -> None:
            nonlocal made
            for chosen in random.choices(tellers, k=ENTRIES):
                assert chosen.stdin is not None and chosen.stdout is not None
                made += 1
                print(made, file=chosen.stdin, flush=True)
                if chosen.stdout.readline() != f"{made}\n":
                    sys.exit(f"Entry {made} was not committed.")

        enter()
        repeat(enter, lambda: cluster.steerer() is not None, "a steerer")
        killed = cluster.steerer()
        cluster.kill(killed)
        print(f"Killed the steerer, {killed}, after entry {made}.")
        enter()
        repeat(enter, lambda: cluster.steerer() not in (None, killed), "a takeover")
        print(f"{cluster.steerer()} steers by entry {made}.", flush=True)
        enter()
    return made


def check(spanclock: Path, databases: list[Database], folder: Path, entries: int) -> int:
    """Empties both ledgers into files, and returns the exit code of `spanclock order`."""
    rows = 0
    for database in databases:
        text = database.sql("DELETE FROM ledger RETURNING *")
        (folder / f"{database.name}.csv").write_text(text)
        rows += len(text.splitlines()) - 1
    if rows != entries:
        sys.exit(f"{entries} entries were acknowledged, but the ledgers hold {rows}.")
    return subprocess.call([spanclock, "order", "--stamp-field", "stamp_ns", "--examples", "1",
                            *(f"{database.name}.csv" for database in databases)], cwd=folder)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--spanclock", type=Path, default=BUILD / "bin/spanclock")
    parser.add_argument("--teller", type=Path, default=BUILD / "examples/teller")
    args = parser.parse_args()
    spanclock = args.spanclock.resolve()

    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        databases = [Database(cleanup, name) for name in ("east", "west")]
        cluster = Cluster(cleanup, spanclock, folder / "cluster")
        codes = []
        for wall, title in ((False, "Spanclock's stamps, with commit wait"),
                            (True, f"Wall clocks that are off by {WALL_ERRORS_MS} ms")):
            print(f"\n== {title}")
            entries = make_entries(args.teller, cluster, databases, wall)
            codes.append(check(spanclock, databases, folder, entries))
    if codes != [0, 1]:
        sys.exit("\nThe first order should have been proved, and the second contradicted.")
    print("\nSpanclock's stamps agree with the real order. The wall clocks' stamps do not.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
