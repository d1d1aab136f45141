"""Right: `key rotate retire` refuses while a host lags (S9), also while hosts run the last
release (O25).
Trigger: the servers are upgraded, and the agents not yet. One host misses the step `use`. The
servers reboot, and `retire` follows once `status --check` passes. The control's agents are new."""

import os
import shutil
import signal
import subprocess
import sys
import time

from world import World, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World() as w:

    def rotate(step: str) -> subprocess.CompletedProcess[str]:
        return w.cli("key", "rotate", step, "--dir", w.dir / "prod")

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    own = w.dir / "h3-files"  # the other nodes read theirs from prod/
    shutil.copytree(w.dir / "prod/hosts/east", own, ignore=shutil.ignore_patterns("*.new"))
    w.start(*S)
    for h in H:
        w.host(h, "east")
        w.kill(h)
        w.argv[h] += ["--name", h]
        if sys.argv[1:] != ["control"]:
            w.argv[h][0] = os.environ["LAST_RELEASE"] + "/build/bin/spanclock-agent"
    w.argv["h3"][2] = own / "agent.toml"
    w.start(*H)
    w.healthy()
    if rotate("add").returncode:
        sys.exit(2)
    shutil.copy(w.dir / "prod/hosts/east/host.keys", own)
    w.signal(signal.SIGHUP, *S, *H)
    until(lambda: rotate("use").returncode == 0, 15, "no step `use`")
    w.signal(signal.SIGHUP, *S, "h1", "h2")  # the copy to h3 has failed
    time.sleep(5)
    if rotate("retire").returncode != 1:
        sys.exit(2)
    for down in (4.5, 2, 1, 0.5):  # it depends on when h3's next report is due
        w.power_off(*S)
        time.sleep(down)
        w.start(*S)
        w.healthy()
        listed = w.admin("hosts", "--all", "--json").stdout.count('"name"')
        if rotate("retire").returncode == 0:
            break
    else:
        verdict(False, "retire refused while h3 lagged")
    w.signal(signal.SIGHUP, *S, "h1", "h2")
    time.sleep(5)
    health = w.cli("health", "--page", w.shm / "h3.page")
    verdict(
        True,
        f"after {down} s down, `status --check` passed with {listed} of 3 hosts listed, and retire"
        f" exited 0. Now `health` on h3 exits {health.returncode}, and `status --check`"
        f" {w.admin('status', '--check').returncode}",
    )
