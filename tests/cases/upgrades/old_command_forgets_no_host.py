"""Right: neighbouring releases run together (docs/upgrades.md), so the last release's
`hosts --forget` retires a silent host, or else fails.
Trigger: the servers are upgraded, and the operator's own machine is not yet. The control uses this
release's command."""

import os
import subprocess
import sys
import time

from world import World, until, verdict

with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.host("h1", "east")
    w.kill("h1")
    w.argv["h1"] += ["--name", "h1"]
    w.start("h1")
    w.healthy()
    time.sleep(6)
    w.kill("h1")
    until(lambda: "silent" in w.admin("hosts").stdout, 30, "the host is not silent")
    time.sleep(5)
    folder = w.bin if sys.argv[1:] == ["control"] else os.environ["LAST_RELEASE"] + "/build/bin"
    done = subprocess.run(
        [f"{folder}/spanclock", "hosts", "--forget", "h1", "--config", w.dir / "prod/admin.toml"],
        capture_output=True,
        text=True,
    )
    listed = "h1" in w.admin("hosts").stdout
    verdict(
        done.returncode == 0 and listed,
        f"`hosts --forget` exits {done.returncode} and says {(done.stdout + done.stderr).strip()!r}"
        f"; the host is {'still listed' if listed else 'gone'}",
    )
