"""Right: `recover` goes on with the cluster's members that answer (docs/runbook.md, O11), and
servers are called strays only "if no member answers" (docs/commands.md).
Trigger: s1 died under 0.6.0, was replaced, and is switched on and recovered. Then the cluster
loses its majority, while s4 runs and answers. In the control the stray is off by then."""

import json
import os
import shutil
import sys
import time
from pathlib import Path

from world import BIN, World, until, verdict

LAST = Path(os.environ["LAST_RELEASE"]) / "build/bin"
OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.bin = LAST
    w.init(dict.fromkeys(OLD, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*OLD)
    w.healthy()
    w.bin = BIN
    for name in ("s2", "s3"):
        w.kill(name)
        w.argv[name][0] = BIN / "spanclock-server"
        w.start(name)
        w.healthy()
    w.power_off("s1")
    for old, new in zip(OLD, NEW):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        w.join(new, "east")
        w.healthy()
    seeds = json.dumps([w.address(name) for name in NEW])
    (w.dir / "prod/new.toml").write_text(f'seeds = {seeds}\nkeys = "admin.keys"\n')
    w.start("s1")
    until(
        lambda: w.admin("recover", "--yes", "--timeout", 15, config="other.toml").returncode == 0,
        20,
        "the stray is not recovered",
    )

    if sys.argv[1:] == ["control"]:
        w.kill("s1")
    w.power_off("s5", "s6")
    time.sleep(3)
    status = w.status()
    shown = [member["name"] for member in status["members"]]
    done = w.admin("recover", "--yes", "--timeout", 10)
    verdict(
        shown != NEW or done.returncode,
        f"`status` shows {shown} and says {status['waits'][0]['why']!r}; `recover` exits "
        f"{done.returncode}: {(done.stderr or done.stdout).strip()}",
    )
