"""Right: commands go by the cluster that steers, not by a removed server (O5, O7), also after a
rollback to 0.6.0 (docs/upgrades.md).
Trigger: s1 is upgraded and steers, which a second operator sees. It dies, and the first operator
replaces all three servers with machines that run 0.6.0. The second operator adds those to the
seeds. s1 is switched on again. In the control it stays off."""

import json
import os
import shutil
import sys
import time
from pathlib import Path

from world import BIN, World, verdict

LAST = Path(os.environ["LAST_RELEASE"]) / "build/bin"
OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.bin = LAST
    w.init(dict.fromkeys(OLD, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*OLD)
    w.healthy()
    w.bin = BIN
    w.kill("s1")
    w.argv["s1"][0] = BIN / "spanclock-server"
    w.start("s1")
    w.healthy()
    if w.admin("steer", "transfer", "s1").returncode:
        sys.exit(2)
    w.healthy(config="other.toml")
    w.power_off("s1")
    w.bin = LAST
    for old, new in zip(OLD, NEW):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        w.join(new, "east")
        w.healthy()
    w.bin = BIN
    seeds = json.dumps([w.address(name) for name in OLD + NEW])
    (w.dir / "prod/other.toml").write_text(f'seeds = {seeds}\nkeys = "admin.keys"\n')
    if sys.argv[1:] != ["control"]:
        w.start("s1")
    time.sleep(3)
    checks = [w.admin("status", "--check", config="other.toml") for _ in range(3)]
    change = w.admin("settings", "set", "--poll-ms", 150, "--timeout", 3, config="other.toml")
    verdict(
        change.returncode or any(check.returncode for check in checks),
        f"the checks exit {[check.returncode for check in checks]}, and a change exits "
        f"{change.returncode} {change.stderr.strip()}",
    )
