#!/usr/bin/env python3
"""restart.py OLD_BUILD BUILD: stops every daemon of an old release, and starts the new ones."""

import sys
import time
from pathlib import Path

from live import expect
from nodes import Read, judge, laid_out

OLD, THIS = (Path(build).resolve() / "bin" for build in sys.argv[1:3])


def upgrade(reboot: bool) -> None:
    reads: list[Read] = []
    with laid_out(OLD) as nodes:
        nodes.start(OLD, *nodes.servers, *nodes.hosts)
        nodes.await_health(OLD)
        nodes.ask(OLD, "member", "remove", "s6")
        nodes.stop("s6")
        del nodes.servers["s6"]
        nodes.ask(OLD, "settings", "set", "--poll-ms", "50", "--place", "a,40.5,-74.25")
        with nodes.reading(THIS.parent / "tests/audit_client", reads, remotely=False):
            time.sleep(1)
            before = nodes.ask(OLD, "status")
            nodes.stop(*nodes.servers, *nodes.hosts)
            for note in Path(nodes.manifest["runtime_dir"]).rglob("*.note") if reboot else ():
                note.unlink()
            started = time.monotonic()
            nodes.start(THIS, *nodes.servers, *nodes.hosts)
            nodes.await_health(THIS)
            took = time.monotonic() - started
            time.sleep(2)
        after = nodes.ask(THIS, "status")
        kept = [("the same incarnation" in nodes.log(server)) != reboot for server in nodes.servers]
    expect(all(kept), "each note vouches for its disk, unless it was lost")
    for key in ("name", "site", "address", "wan_address"):
        expect([member[key] for member in after["members"]] ==
               [member[key] for member in before["members"]], f"each member keeps its {key}")
    expect(after["settings"] | before["settings"] == after["settings"], "the settings are kept")
    expect(after["roster_version"] == before["roster_version"], "so is the roster's version")
    expect(after["epoch"] > before["epoch"], "the epoch rises")
    expect(after["era"] == before["era"], "the era goes on")
    print(f"{'with' if reboot else 'without'} a reboot: healthy in {took:.1f} s; {judge(reads)}")


if __name__ == "__main__":
    upgrade(reboot=False)
    upgrade(reboot=True)
