#!/usr/bin/env python3
"""restart.py OLD_BUILD BUILD: stops every daemon of an old release, and starts the new ones."""

import contextlib
import sys
import time
from pathlib import Path

from live import expect
from nodes import Nodes, Reads, eventually, expect_kept, judge, laid_out, raise_level

OLD, THIS = (Path(build).resolve() / "bin" for build in sys.argv[1:3])


def give_a_history(nodes: Nodes) -> None:
    nodes.start(OLD, *nodes.servers, *nodes.hosts)
    nodes.await_health(OLD)
    nodes.remove(OLD, "s6")
    nodes.ask(OLD, "settings", "set", "--poll-ms", "50", "--place", "a,40.5,-74.25",
              "--anchor-sites", "a")


def erase(nodes: Nodes, pattern: str) -> None:
    files = list(Path(nodes.manifest["runtime_dir"]).rglob(pattern))
    expect(len(files) > 0, f"there are files like {pattern}")
    for file in files:
        file.unlink()


def upgrade(rebooted: set[str], sites: int = 2) -> None:
    """The third site, if there is one, is left with one server."""
    reads: Reads = {}
    all_lost = rebooted == {"servers", "hosts"}
    with laid_out(OLD, sites=sites) as nodes, contextlib.ExitStack() as applications:
        give_a_history(nodes)
        applications.enter_context(nodes.reading(THIS, OLD, reads, remotely=False))
        time.sleep(1)
        before = nodes.ask(OLD, "status")
        nodes.stop(*nodes.servers, *nodes.hosts)
        if "servers" in rebooted:
            erase(nodes, "*.note")
        if "hosts" in rebooted:
            applications.close()
            erase(nodes, "*.page")
        started = time.monotonic()
        nodes.start(THIS, *nodes.servers, *nodes.hosts)
        if "servers" in rebooted:
            # Hosts that share this machine's clocks count as one, which takes a word too.
            word = "--no-host-survived" if all_lost else "--trust-hosts"
            eventually(lambda: word in nodes.admin(THIS, "status").stdout, f"it asks for {word}")
            nodes.ask(THIS, "recover", word, "--yes")
        nodes.await_health(THIS)
        took = time.monotonic() - started
        with nodes.reading(THIS, OLD, reads, remotely=True):
            time.sleep(2)
        after = nodes.ask(THIS, "status")
        for server in nodes.servers:
            expect(("the same incarnation" in nodes.log(server)) != ("servers" in rebooted),
                   f"the note of {server} vouches for its disk, unless it was lost")
        raise_level(nodes, THIS, ["c"] if sites == 3 else [])
    expect_kept(before, after)
    expect((after["era"] == before["era"]) != all_lost, "the era goes on if anyone has kept it")
    print(f"{sites} sites, rebooted {sorted(rebooted)}: healthy in {took:.1f} s; {judge(reads)}")


def upgrade_singly() -> None:
    """As packages do it. Until the last is done, the releases are two sides of a partition."""
    reads: Reads = {}
    with laid_out(OLD) as nodes:
        give_a_history(nodes)
        before = nodes.ask(OLD, "status")
        with nodes.reading(THIS, OLD, reads, remotely=False):
            for name in ("s1", "h1", "s2", "h2", "s3", "s4", "h3", "s5", "h4"):
                nodes.stop(name)
                nodes.start(THIS, name)
                time.sleep(1)
            nodes.await_health(THIS)
        after = nodes.ask(THIS, "status")
    expect_kept(before, after)
    expect(after["era"] == before["era"], "the era goes on")
    print(f"one at a time: {judge(reads)}")


if __name__ == "__main__":
    for machines in ((), ("servers",), ("hosts",), ("servers", "hosts")):
        upgrade(set(machines))
    upgrade(set(), sites=3)
    upgrade_singly()
