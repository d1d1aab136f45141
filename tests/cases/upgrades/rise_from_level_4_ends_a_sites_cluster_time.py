"""Right: a cluster of 0.6.0 at level 4 upgrades one server at a time, no read is refused, and
"after the rise, each scope's time goes on under the cluster's era" (docs/upgrades.md). Healthy
hosts stay under 5 ms.
Trigger: some time before the upgrade, a site began an era of its own, as any site at level 4 does
after a long power cut or on old disks. The cluster was healthy again. At the rise, that site's
servers lose cluster time for good, and a restart doesn't help. With the argument `all`, every site
has had such an era, and no server has cluster time any more. `control`: no site has had one."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from tokens import Clock
from world import BIN, MS, World, until, verdict

SITES = ["east", "west", "north"]
SERVERS = {f"{site[0]}{n}": site for site in SITES for n in (1, 2, 3)}
PLACES = SERVERS | {site: site for site in SITES}  # each site's host has the site's name
LOST = [] if "control" in sys.argv else SITES if "all" in sys.argv else ["east"]
OLD = Path(os.environ["LAST_RELEASE"]).resolve() / "build/bin"

# Release 0.6.0 doesn't always begin the era that the scene needs, so that is tried five times.
if "once" not in sys.argv:
    codes = (subprocess.run([sys.executable, *sys.argv, "once"]).returncode for _ in range(5))
    sys.exit(next((code for code in codes if code != 2), 2))

with World(relayed=True) as w:
    signal.alarm(300)
    w.software_clocks()
    w.bin = OLD
    w.init(SERVERS, "--feature-level", 4)
    for name in SERVERS:
        shutil.copytree(w.state(name).parent, w.dir / f"{name}.init")
    for a in PLACES:
        for b in PLACES:
            w.delays[w.number(a), w.number(b)] = 0 if PLACES[a] == PLACES[b] else 4
    w.start(*SERVERS)
    clocks = {}

    def start_host(site: str) -> None:
        w.bin = BIN  # at level 4, hosts are upgraded first
        w.host(site, site)
        w.bin = OLD
        clocks[site] = Clock(w.shm / f"{site}.page"), Clock(w.shm / f"{site}.page", "site")

    def all_read() -> bool:
        return all(clock.now() for pair in clocks.values() for clock in pair)

    def half_width(site: str) -> float:
        span = clocks[site][0].now()
        return round((span[1] - span[0]) / 2 / MS, 1) if span else float("inf")

    for site in SITES:
        start_host(site)
    until(all_read, 20, "the hosts have no time")
    time.sleep(2)
    for site in LOST:
        names = [name for name in SERVERS if SERVERS[name] == site]
        w.power_off(*names, site)
        for name in names:
            shutil.rmtree(w.state(name).parent)
            shutil.copytree(w.dir / f"{name}.init", w.state(name).parent)
        w.start(*names)
        start_host(site)
        # It only saves the 17 minutes after which the era begins by itself.
        word = "recover", "--site", site, "--no-host-survived", "--trust-wall-clocks", "--yes"
        until(lambda: w.admin(*word).returncode == 0, 20, "the word is refused")
        until(all_read, 30, "the site has no new era")
        time.sleep(2)
    until(lambda: all(half_width(site) < 20 for site in SITES), 60, "no healthy cluster")
    before = [half_width(site) for site in SITES]

    def restart_all() -> None:
        for name in SERVERS:
            w.kill(name)
            w.argv[name][0] = BIN / w.argv[name][0].name
            w.start(name)
            time.sleep(1.5)

    def timeless() -> list[str]:
        lines = [line.split() for line in w.admin("status").stdout.splitlines()]
        return [line[0] for line in lines if line and line[0] in SERVERS and "time" in line]

    restart_all()
    w.bin = BIN
    time.sleep(5)
    if until(lambda: not timeless(), 30):
        verdict(False, f"every server has cluster time, and hosts have {before} ms")
    restart_all()
    time.sleep(10)
    verdict(
        True,
        f"{timeless()} have no cluster time a minute after the rise, and after a restart of every"
        f" server; hosts' half-widths went from {before} to {[half_width(x) for x in SITES]} ms",
    )
