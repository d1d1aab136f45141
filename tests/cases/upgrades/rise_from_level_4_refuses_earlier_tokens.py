"""Right: `next_token` takes any sound token of its scope (L71). `FOREIGN_TOKEN` is for another
cluster or scope, or an era that this host has yet to reach (L76). At the rise from level 4, "each
scope's time goes on under the cluster's era" (docs/upgrades.md).
Trigger: at level 4 a site begins an era of its own, whose number is above the cluster's. A program
stores a token there. After the rise the site has the cluster's lower number, so the stored token
counts as one of a later era until the cluster's next. `control`: the site begins no era."""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

from tokens import Clock, reason
from world import BIN, World, until, verdict

EAST, OTHERS = ["e1", "e2", "e3"], {"w1": "west", "w2": "west", "w3": "west", "t1": "third"}
OLD = Path(os.environ["LAST_RELEASE"]).resolve() / "build/bin"

with World() as w:
    signal.alarm(200)
    w.software_clocks()
    w.bin = OLD
    w.init(dict.fromkeys(EAST, "east") | OTHERS, "--feature-level", 4)
    for name in EAST:
        shutil.copytree(w.state(name).parent, w.dir / f"{name}.init")
    w.start(*EAST, *OTHERS)

    def start_host() -> tuple[Clock, Clock]:
        w.bin = BIN  # at level 4, hosts are upgraded first
        w.host("user", "east")
        w.bin = OLD
        return Clock(w.shm / "user.page"), Clock(w.shm / "user.page", "site")

    cluster, site = start_host()
    until(site.now, 20, "the host has no time")
    time.sleep(2)
    if "control" not in sys.argv:
        w.power_off(*EAST, "user")
        for name in EAST:
            shutil.rmtree(w.state(name).parent)
            shutil.copytree(w.dir / f"{name}.init", w.state(name).parent)
        w.start(*EAST)
        cluster, site = start_host()
        word = "recover", "--site", "east", "--no-host-survived", "--trust-wall-clocks", "--yes"
        until(lambda: w.admin(*word).returncode == 0, 20, "the word is refused")
    _, token = until(site.token, 20, "the site has no time")

    for name in [*OTHERS, *reversed(EAST)]:
        w.kill(name)
        w.argv[name][0] = BIN / w.argv[name][0].name
        w.start(name)
        time.sleep(1.5)
    time.sleep(5)
    until(lambda: site.era() and site.era() == cluster.era(), 10, "the site keeps its own era")
    if until(lambda: site.token(after=token), 10):
        verdict(False, "a token from before the upgrade is taken after it")
    verdict(True, f"15 s after the rise, a token from before it: {reason(site.convert(token)[0])}")
