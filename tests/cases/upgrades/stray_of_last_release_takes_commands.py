"""Right: a change that exits 0 is on the disks of the cluster's majority (O8, B5), and commands
know strays by admin.toml.latest (docs/commands.md).
Trigger: s1 died under 0.6.0, so it was never upgraded. The others were, and all three were
replaced. s1, still a seed, is switched on again and someone recovers it. The cluster runs and
answers throughout. In the control s1 has this release."""

import json
import os
import shutil
import sys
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
    if sys.argv[1:] == ["control"]:
        w.argv["s1"][0] = BIN / "spanclock-server"
    w.start("s1")
    until(
        lambda: w.admin("recover", "--yes", "--timeout", 15, config="other.toml").returncode == 0,
        20,
        "the stray is not recovered",
    )

    code = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 3).returncode
    poll = w.status(config="new.toml")["settings"]["host_poll_ns"] // 10**6
    shown = [member["name"] for member in w.status()["members"]]
    w.kill("s1")
    after = w.admin("status", "--timeout", 2).returncode
    verdict(
        (code == 0 and poll != 777) or after != 0,
        f"a change to 777 exits {code}, and the cluster's poll_ms is {poll}; `status` shows "
        f"{shown}, and exits {after} once the stray is off",
    )
