"""Upgrades of `net`, one node at a time, while its recorder reads in every scope."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from time import sleep
from typing import Any, NoReturn

import net
from net import Net, until, verdict

THIS = net.B
RELEASES = {"0.6.0": "LAST_RELEASE", "0.7.0": "RELEASE_0_7_0"}


def programs(release: str) -> str:
    return os.path.abspath(os.environ[RELEASES[release]]) + "/build/bin/"


@contextmanager
def cluster_of(release: str, *shape: int, **options: Any) -> Iterator[Net]:
    """Commands are of that release until `net.B` is set to another."""
    net.B = programs(release)
    with Net(shape, burst=5, remote=False, **options) as w:
        yield w


def replace(w: Net, name: str, release: str = THIS) -> None:
    w.kill(name, how=signal.SIGTERM)
    w.argv[name][0] = release + os.path.basename(w.argv[name][0])
    w.start(name)


def serves(w: Net, name: str) -> bool:
    status = w.status()
    members = status["members"] if status.get("steerer") else []
    return any(
        one["name"] == name
        and one["state"] in ("steering", "following")
        and one.get("half_width_ns") is not None
        for one in members
    )


def roll(w: Net, names: list[str]) -> None:
    """Goes on once a server serves again, as an operator does."""
    for name in names:
        replace(w, name)
        if name in w.servers and not until(lambda: serves(w, name), 30):
            verdict(True, f"{name} doesn't serve 30 s after its upgrade")
        sleep(0.5)


def level(w: Net) -> int | None:
    return w.status().get("settings", {}).get("feature_level")


def give_own_era(w: Net, site: str) -> None:
    """At level 4, as after a power cut."""
    machines = [name for name in w.insite(site) if name in w.procs]
    w.off(*machines)
    sleep(1)
    w.start(*machines)
    word = "recover", "--site", site, "--no-host-survived", "--trust-wall-clocks", "--yes"
    until(lambda: w.admin(*word, t=12) == 0, 30, "the word is refused")
    hosts = [name for name in machines if name in w.hosts]
    until(lambda: all(w.now(host, "site") for host in hosts), 30, "the site has no new era")
    until(w.whole, 30, "no healthy cluster")


def all_scopes_steered(w: Net) -> bool:
    status = w.status()
    scopes = status.get("scopes", [])
    return bool(scopes) and level(w) == 5 and all(scope.get("steered") for scope in scopes)


def judge(w: Net) -> NoReturn:
    """The cluster must end at level 5, with every scope steered, and every read right."""
    steered = until(lambda: all_scopes_steered(w), 30)
    sleep(2)
    counts = w.finish()
    refused = counts["refused"]
    verdict(
        not steered or refused or counts["order"] or not counts["site"],
        f"of {counts['reads']} reads, {refused} were refused and {counts['order']} out of order;"
        f" the level is {level(w)}, and {'every' if steered else 'not every'} scope is steered",
    )


def beside_troubled_servers(release: str, control: bool, *flags: str) -> NoReturn:
    """a3 is dead, c1 is 280 ms away and the last to be upgraded, and b1 is paused twice for 2 s
    after its upgrade. Half of the hosts keep the old agent until the end."""
    with cluster_of(release, 4, 3, 1, hosts=[2, 2, 0], unmask=False, flags=flags) as w:
        for site in "" if control else "ab":
            w.delay[site, "c"] = w.delay["c", site] = 140_000
        w.heal()
        w.up(1)
        net.B = THIS
        if not control:
            w.off("a3")
        roll(w, ["ha1", "hb1", "b1"])
        for _ in range(0 if control else 2):
            w.sig(signal.SIGSTOP, "b1")
            sleep(2)
            w.sig(signal.SIGCONT, "b1")
            sleep(0.5)
        before = level(w)
        roll(w, ["a1", "b2", "a2", "b3", "a4"])
        sleep(5)
        if level(w) != before:
            verdict(False, "the level rose while c1 could steer", late=True)
        roll(w, ["c1", "a3", "ha2", "hb2"])
        judge(w)
