"""Right: `convert` gives bounds that contain the handle's scope's time at the token's instant, or
it refuses (L73). It refuses a stamp from before a new era (L77).
Trigger: a cluster of 0.6.0 at level 4, whose hosts are upgraded first, as docs/upgrades.md says.
One site loses its machines and disks, and begins an era of its own by a true word. Its time steps
by a second, since the other sites' wall clocks, and so the cluster's time, are that much slow. The
servers are then upgraded. At the rise the site takes the cluster's era again, and until its first
frame at level 5 nothing tells hosts that it has ever stepped. A host must sync in that moment, so
there are twelve. `control`: the site loses nothing."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from tokens import Clock, Marked
from world import BIN, MS, World, until, verdict

EAST, OTHERS = ["e1", "e2", "e3"], {"a1": "away", "a2": "away", "a3": "away", "b1": "beyond"}
HOSTS = [f"h{n}" for n in range(12)]
OLD = Path(os.environ["LAST_RELEASE"]).resolve() / "build/bin"

# Release 0.6.0 doesn't always begin the era that the scene needs, so that is tried five times.
if "once" not in sys.argv:
    codes = (subprocess.run([sys.executable, *sys.argv, "once"]).returncode for _ in range(5))
    sys.exit(next((code for code in codes if code != 2), 2))

with World(relayed=True) as w:
    signal.alarm(200)
    w.software_clocks()
    w.bin = OLD
    w.init(OTHERS | dict.fromkeys(EAST, "east"), "--feature-level", 4)
    for name in EAST:
        shutil.copytree(w.state(name).parent, w.dir / f"{name}.init")
    for name in OTHERS:
        w.jump(name, wall=-1000 * MS)
        for near in [*EAST, *HOSTS]:
            link = w.number(name), w.number(near)
            w.delays[link] = w.delays[link[::-1]] = 8
    w.start(*OTHERS, *EAST)

    def start_hosts() -> tuple[Clock, list[Clock]]:
        w.bin = BIN
        for name in HOSTS:
            w.host(name, "east")
        w.bin = OLD
        return Clock(w.shm / "h0.page"), [Clock(w.shm / f"{name}.page", "site") for name in HOSTS]

    def all_read() -> bool:
        return all(clock.now() for clock in [cluster, *sites])

    cluster, sites = start_hosts()
    until(all_read, 20, "the hosts have no time")
    time.sleep(4)
    mark = Marked(cluster, sites[0])

    if "control" not in sys.argv:
        w.power_off(*EAST, *HOSTS)
        for name in EAST:
            shutil.rmtree(w.state(name).parent)
            shutil.copytree(w.dir / f"{name}.init", w.state(name).parent)
        w.start(*EAST)
        cluster, sites = start_hosts()
        word = "recover", "--site", "east", "--no-host-survived", "--trust-wall-clocks", "--yes"
        until(lambda: w.admin(*word).returncode == 0, 20, "the word is refused")
        until(all_read, 20, "the site has no new era")
        until(lambda: sites[0].now()[0] > cluster.now()[1] + 500 * MS, 1, "the site made no step")

    given: list[tuple[float, int, int]] = []

    def convert() -> None:
        while not w.over:
            for number, site in enumerate(sites):
                error, bounds = site.convert(mark.text)
                if not error:
                    given.append((time.monotonic(), mark.missed_by(bounds), number))
            time.sleep(0.002)

    w.thread(convert)
    for name in [*EAST, *OTHERS]:
        w.kill(name)
        w.argv[name][0] = BIN / w.argv[name][0].name
        w.start(name)
        time.sleep(1.5)
    time.sleep(6)
    wrong = [one for one in given if one[1] > 0]
    if not wrong:
        verdict(False, f"{len(given)} conversions gave bounds, and none missed the site's time")
    verdict(
        True,
        f"for {(wrong[-1][0] - wrong[0][0]) * 1000:.0f} ms, {len(wrong)} conversions on"
        f" {len({one[2] for one in wrong})} hosts missed the site's time by up to"
        f" {max(one[1] for one in wrong) / MS:.1f} ms",
    )
