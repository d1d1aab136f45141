#!/usr/bin/env python3
"""rolling.py BUILD NEXT_BUILD: upgrades and rolls back one node at a time, under load."""

import sys
import time
from pathlib import Path

from live import expect
from nodes import Nodes, Read, eventually, judge, laid_out

THIS, NEXT = (Path(build).resolve() / "bin" for build in sys.argv[1:3])


def roll(nodes: Nodes, release: Path, names: list[str]) -> None:
    for name in names:
        nodes.stop(name)
        nodes.start(release, name)
        for asker in (THIS, NEXT):
            nodes.await_health(asker)
        time.sleep(0.5)  # under load in this mixture
        if name in nodes.servers:
            expect("the same incarnation" in nodes.log(name), f"{name} keeps its note and disk")
        members = {member["name"]: member for member in nodes.ask(THIS, "status")["members"]}
        expect(name not in members or (members[name]["version"] == "0.99.0") == (release == NEXT),
               f"status shows the version of {name}")
        rejected = [member["rejected_packets"] for member in members.values()]
        expect(not any(rejected), f"no server rejects a packet, and not {rejected}")


def change_while_mixed(nodes: Nodes, level: str) -> None:
    """Each release steers a change that the other's command asks for."""
    for steerer, asker, poll_ms in (("s1", THIS, 12), ("s6", NEXT, 10)):
        nodes.ask(asker, "steer", "transfer", steerer)
        nodes.ask(asker, "settings", "set", "--poll-ms", str(poll_ms))
        for release in (THIS, NEXT):
            expect(nodes.ask(release, "settings", "show")["host_poll_ns"] == poll_ms * 10**6,
                   "both releases show the change")
        refusal = nodes.admin(NEXT, "settings", "set", "--feature-level", level).stderr
        expect("upgrade it first" in refusal, f"the level waits for all, and not: {refusal}")


def roll_back_too_late(nodes: Nodes, name: str) -> None:
    state = nodes.folder / "servers" / name / "data/state"
    nodes.stop(name)
    for kept in ("its disk and note", "nothing"):
        before = state.exists() and state.read_bytes()
        nodes.start(THIS, name)
        eventually(lambda: "upgrade this server" in nodes.admin(NEXT, "status").stdout,
                   f"a server of the old release that kept {kept} says why it waits")
        expect(nodes.admin(NEXT, "status", "--check").returncode == 4, "the check fails")
        nodes.stop(name)
        expect(not before or state.read_bytes() == before, "it leaves the disk alone")
        state.unlink(missing_ok=True)
        for note in Path(nodes.manifest["runtime_dir"]).rglob(f"*-{name}.note"):
            note.unlink()
    nodes.start(NEXT, name)
    nodes.await_health(NEXT)


def main() -> None:
    reads: list[Read] = []
    with laid_out(THIS) as nodes:
        first = ["s1", "h1", "s2", "s3", "h2"]
        others = [name for name in nodes.servers | nodes.hosts if name not in first]
        nodes.start(THIS, *first, *others)
        nodes.await_health(THIS)
        settings = nodes.ask(THIS, "settings", "set", "--poll-ms", "10", "--region", "both,a,b")
        level = str(settings["feature_level"] + 1)
        era = nodes.ask(THIS, "status")["era"]
        with nodes.reading(THIS, NEXT, reads, remotely=True):
            roll(nodes, NEXT, first)
            change_while_mixed(nodes, level)
            roll(nodes, NEXT, others)
            roll(nodes, THIS, first + others)
            roll(nodes, NEXT, others + first)
            nodes.ask(NEXT, "settings", "set", "--feature-level", level)
            expect("upgrade it" in nodes.admin(THIS, "settings", "set", "--poll-ms", "20").stderr,
                   "an old command can't erase the new settings")
            roll_back_too_late(nodes, "s2")
        expect(nodes.ask(THIS, "status")["era"] == era, "the era goes on")
    print(judge(reads))


if __name__ == "__main__":
    main()
