#!/usr/bin/env python3
"""rolling.py OLD_BUILD BUILD LEVEL OLDEST_BUILD: upgrades and rolls back one node at a time, under
load, at that feature level. A program that was built against the oldest reads throughout."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from live import expect
from nodes import (Nodes, Reads, eventually, expect_kept, expect_refusal, expect_rise, judge,
                   laid_out)
from utc_reference import stand_in_for_chronyd

OLD, THIS = (Path(build).resolve() / "bin" for build in sys.argv[1:3])
LEVEL = int(sys.argv[3])
OLDEST = Path(sys.argv[4]).resolve() / "bin"
OWN_SCOPES_LEVEL, LEASES_LEVEL = 4, 5
REGION = "north"


def give_a_history(nodes: Nodes, sites_of_one: list[str]) -> None:
    """Leaves site c with one server. The floor of 0.1 µs is true: loopback takes 0.25."""
    stand_in_for_chronyd(nodes.folder / "servers/s1/server.toml")
    nodes.start(OLD, *nodes.servers, *nodes.hosts)
    nodes.await_health(OLD)
    if "s6" in nodes.servers:
        nodes.ask(OLD, "settings", "set", "--unmasked-site", "c")
        nodes.remove(OLD, "s6")
    nodes.ask(OLD, "settings", "set", "--poll-ms", "10", "--region", f"{REGION},a,b,c",
              "--floor", "a,b,0.0001", "--floor", "a,c,0.0001", "--utc-references", "s1")
    if LEVEL == OWN_SCOPES_LEVEL:
        nodes.await_health(OLD)
        nodes.ask(OLD, "settings", "set", "--feature-level", str(LEVEL))
        expect_rise(nodes, OLD, sites_of_one)
    for name, host in nodes.hosts.items():
        for option in ("--utc", f"--scope={REGION}", "--scope=site"):
            eventually(lambda: run(OLD, "now", option, "--page", host["page"]),
                       f"{name} reads with {option}")


def run(release: Path, *arguments: str | Path) -> str:
    """What it prints, or nothing if it fails."""
    done = subprocess.run([release / "spanclock", *arguments], text=True, capture_output=True)
    return done.stdout if done.returncode == 0 else ""


def archive_a_stamp(nodes: Nodes, logs: Path) -> tuple[str, str]:
    """A stamp, and its UTC by the old release from the logs that are now in `archive`."""
    time.sleep(2)  # the log has an entry for each second
    stamp = str(nodes.stamp(OLD))
    time.sleep(2)
    nodes.stop("s1")
    shutil.copytree(logs, nodes.folder / "archive")
    nodes.start(OLD, "s1")
    nodes.await_health(OLD)
    converted = run(OLD, "utc", "convert", "--log", nodes.folder / "archive", stamp)
    expect(converted != "", "the old release has logged UTC")
    return stamp, converted


def roll(nodes: Nodes, release: Path, names: list[str]) -> None:
    for name in names:
        nodes.stop(name)
        nodes.start(release, name)
        for asker in (OLD, THIS):
            nodes.await_health(asker)
        time.sleep(0.5)  # under load in this mixture
        members = {member["name"]: member for member in nodes.ask(THIS, "status")["members"]}
        if name in nodes.servers:
            expect("the same incarnation" in nodes.log(name), f"{name} keeps its note and disk")
            expect(members[name]["version"] == run(release, "--version").split()[1],
                   f"{name} runs that release")
        for count in ("rejected_packets", "alarms"):
            counts = [member[count] for member in members.values()]
            expect(not any(counts), f"no server has {count}, and not {counts}")


def change_while_mixed(nodes: Nodes) -> None:
    """Each release's command asks for a change. Below level 5 only the old release steers."""
    if LEVEL < LEASES_LEVEL:
        expect_refusal(nodes, THIS, "until every server is upgraded", "steer", "transfer", "s1")
        expect_refusal(nodes, THIS, "upgrade it first", "settings", "set", "--feature-level", "5")
    expect(nodes.ask(THIS, "settings", "set", "--feature-level", "4")["feature_level"] == LEVEL,
           "asking for level 4 changes nothing")
    for asker, poll_ms in ((OLD, 12), (THIS, 10)):
        upgraded_steers = LEVEL == LEASES_LEVEL and asker == OLD
        nodes.ask(asker, "steer", "transfer", "s1" if upgraded_steers else "s3")
        nodes.ask(asker, "settings", "set", "--poll-ms", str(poll_ms))
        for release in (OLD, THIS):
            expect(nodes.ask(release, "settings", "show")["host_poll_ns"] == poll_ms * 10**6,
                   "both releases show the change")


def finish_late(nodes: Nodes, last: str, sites_of_one: list[str]) -> None:
    """The last old server stays down until the level has risen, and returns before its upgrade."""
    expect(nodes.ask(THIS, "steer", "transfer")["steerer"] == last, f"{last} goes on steering")
    expect(nodes.ask(THIS, "settings", "show")["feature_level"] == LEVEL, "the level has stayed")
    nodes.stop(last)
    eventually(lambda: '"feature_level":5' in
               nodes.admin(THIS, "settings", "show", "--json").stdout.replace(" ", ""),
               "the level rises")
    nodes.start(OLD, last)
    eventually(lambda: "this release offers 4" in nodes.log(last), f"{last} logs why it waits")
    for asker in (OLD, THIS):
        eventually(lambda: "upgrade this server" in nodes.admin(asker, "status").stdout,
                   "`status` says what to do")
    time.sleep(1)  # under load in this mixture
    nodes.stop(last)
    nodes.start(THIS, last)
    nodes.await_health(THIS)
    expect_rise(nodes, THIS, sites_of_one)
    if LEVEL < OWN_SCOPES_LEVEL:
        for release in (OLD, THIS):
            roll(nodes, release, ["h1", "h3"])
    expect(nodes.ask(THIS, "settings", "set", "--feature-level", "4")["feature_level"] == 5,
           "asking for level 4 changes nothing")


def upgrade(servers: int, sites_of_one: list[str]) -> None:
    reads: Reads = {}
    with laid_out(OLD, servers, sites=3) as nodes:
        give_a_history(nodes, sites_of_one)
        logs = nodes.folder / "servers/s1/data/utc"
        old_stamp, old_utc = archive_a_stamp(nodes, logs)
        first = ["s1", "h1", "s2", "h3"]
        others = [name for name in nodes.servers | nodes.hosts if name not in first]
        with nodes.reading(THIS, OLD, OLDEST, reads, REGION):
            roll(nodes, THIS, first)
            change_while_mixed(nodes)
            before = nodes.ask(OLD, "status")
            # A server can go back only while an old one still runs.
            last = "s3"
            others = [name for name in others if name != last]
            roll(nodes, THIS, others)
            roll(nodes, OLD, first + others)
            roll(nodes, THIS, others + first)
            if LEVEL < LEASES_LEVEL:
                finish_late(nodes, last, sites_of_one)
            else:
                roll(nodes, THIS, [last])
            expect_kept(before, nodes.ask(THIS, "status"))
            new_stamp = str(nodes.stamp(THIS))
        expect(nodes.ask(THIS, "status")["era"] == before["era"], "the era goes on")
        expect(run(THIS, "utc", "convert", "--log", nodes.folder / "archive", old_stamp) == old_utc,
               "an archived log gives the same UTC as before")
        eventually(lambda: run(THIS, "utc", "convert", "--log", logs, old_stamp, new_stamp),
                   "the log that both releases wrote covers the stamps of both")
    print(f"sites of one server {sites_of_one}, at level {LEVEL}: {judge(reads)}")


if __name__ == "__main__":
    upgrade(servers=8, sites_of_one=["c"])
    upgrade(servers=3, sites_of_one=["a", "b", "c"])
