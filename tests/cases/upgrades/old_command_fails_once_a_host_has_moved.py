"""Right: neighbouring releases run together (O25), so the last release's `hosts` and
`status --check` pass on a healthy cluster that is half upgraded.
Trigger: one site's servers are upgraded, and the steerer and the operator's machine are not yet. A
host uses the upgraded site for a moment, and goes back. In the control it never leaves its own."""

import os
import subprocess
import sys
import time
from pathlib import Path

from world import World, until, verdict

OLD = Path(os.environ["LAST_RELEASE"]) / "build/bin"
SILENT_AFTER_S = 20


def is_away() -> bool:
    text = w.cli("why", "--page", w.shm / "h1.page").stdout
    return any(w.address(f"west{n}") in text for n in (1, 2, 3))


with World() as w:
    new, w.bin = w.bin, OLD
    sites = {f"{site}{n}": site for site in ("east", "west") for n in (1, 2, 3)}
    w.init(sites)
    for n in 1, 2, 3:
        w.argv[f"west{n}"][0] = new / "spanclock-server"
    w.start(*sites)
    w.host("h1", "east")
    w.healthy()
    if w.admin("steer", "transfer", "east3").returncode != 0:
        sys.exit(2)
    if sys.argv[1:] != ["control"]:
        w.kill("east1", "east2")
        until(is_away, 15, "the host stayed")
        time.sleep(5)  # it tells its servers its name every 4 s
        w.start("east1", "east2")
        until(lambda: not is_away(), 15, "the host stays away")
    # No command of this release may run meanwhile: it would tidy the servers' lists.
    time.sleep(SILENT_AFTER_S + 5)
    results = [w.admin(*words) for words in 2 * (["hosts"], ["status", "--check"])]
    check = [new / "spanclock", "status", "--check", "--config", w.dir / "prod/admin.toml"]
    if subprocess.run(check, stdout=subprocess.DEVNULL).returncode != 0:
        sys.exit(2)
    verdict(
        any(done.returncode for done in results),
        f"`hosts` and `status --check`, twice: {[(r.returncode, r.stderr) for r in results]}",
    )
