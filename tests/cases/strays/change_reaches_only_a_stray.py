"""Right: a change that exits 0 is on the disks of the cluster's majority (O8, B5).
Trigger: a removed server, which is still a seed in admin.toml, was recovered alone. A change is
asked for while the cluster's servers are down. In the control they are back, and the stray is off.
"""

import json
import shutil
import sys

from world import World, until, verdict

OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*OLD)
    w.healthy()
    for new in NEW:
        w.join(new, "east")
    w.healthy()
    for old in OLD:
        w.power_off(old)
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
    (w.dir / "prod/new.toml").write_text(
        f'seeds = {json.dumps([w.address(name) for name in NEW])}\nkeys = "admin.keys"\n'
    )
    w.kill(*NEW)
    w.start("s3")
    until(
        lambda: w.admin("recover", "--yes", "--timeout", 15, config="other.toml").returncode == 0,
        20,
        "the stray is not recovered",
    )

    def bring_cluster_back() -> None:
        w.kill("s3")
        w.start(*(name for name in NEW if name not in w.procs))
        until(lambda: w.status(config="new.toml").get("steerer"), 10, "the cluster is not back")

    if sys.argv[1:] == ["control"]:
        bring_cluster_back()
    change = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 3)
    bring_cluster_back()
    poll = w.status(config="new.toml")["settings"]["host_poll_ns"] // 10**6
    verdict(
        change.returncode == 0 and poll != 777,
        f"a change to 777 exits {change.returncode}, and the cluster's poll_ms is {poll}: "
        + change.stderr.strip(),
    )
