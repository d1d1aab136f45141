"""Right: servers that lack the change in `admin.toml.latest` are strays, which only `status` and
`recover` accept (O43). A change that exits 0 is on the disks of the cluster's majority (O8, B5).
Trigger: this release's `status` has run once. The servers reboot, and the command of 0.7.0 then
replaces all three, from the same folder. The old ones run again on old disks while the cluster is
out of reach, and this release's command asks for a change. In the control this release's `status`
has never run there before."""

import os
import shutil
import sys
from pathlib import Path

from world import BIN, World, until, verdict

OLD, NEW = ["s1", "s2", "s3"], ["n1", "n2", "n3"]
LAST = Path(os.environ["RELEASE_0_7_0"]) / "build/bin"
with World() as w:
    w.bin = LAST
    w.init(dict.fromkeys(OLD, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/look.toml")
    w.start(*OLD)
    w.healthy()
    w.bin = LAST if "control" in sys.argv else BIN
    w.healthy()
    w.bin = LAST
    w.power_off(*OLD)
    backup = {name: w.state(name).read_bytes() for name in OLD}
    w.start(*OLD)
    until(lambda: w.status().get("steerer"), 20, "no steerer")
    for old, new in zip(OLD, NEW):
        w.join(new, "east")
        until(lambda: w.admin("member", "remove", old).returncode == 0, 20, "no removal")
    until(lambda: w.status().get("steerer") in NEW, 20, "no steerer")
    latest = (w.dir / "prod/admin.toml.latest").read_text()
    w.power_off(*OLD)
    w.kill(*NEW)
    for name in OLD:
        w.state(name).write_bytes(backup[name])
    w.start(*OLD)
    until(lambda: w.status(config="look.toml").get("steerer"), 30, "the strays elect nobody")
    w.bin = BIN
    change = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 8)
    print(change.stderr, latest, (w.dir / "prod/admin.toml.latest").read_text(), sep="\n")
    w.kill(*OLD)
    w.start(*NEW)
    (w.dir / "prod/new.toml").write_text(
        f'seeds = {[w.address(name) for name in NEW]}\nkeys = "admin.keys"\n')
    status = until(lambda: (s := w.status(config="new.toml")).get("steerer") and s, 20, "not back")
    poll = status["settings"]["host_poll_ns"] // 10**6
    verdict(change.returncode == 0 and poll != 777,
            f"a change to 777 exits {change.returncode}, and the cluster's poll_ms is {poll}")
