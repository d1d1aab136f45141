"""Right: a change that exits 0 is on the disks of the cluster's majority (O8, B5).
Trigger: a removed server, still a seed, was recovered alone. While the cluster is down, a second
operator, who last looked before the removal, asks for a change. In the control that operator has
looked since."""

import shutil
import sys

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/second.toml")
    (w.dir / "prod/stray.toml").write_text(f'seeds = ["{w.address("s3")}"]\nkeys = "admin.keys"\n')
    w.start(*SERVERS)
    w.healthy(config="second.toml")
    w.power_off("s3")
    if w.admin("member", "remove", "s3").returncode:
        sys.exit(2)
    if sys.argv[1:] == ["control"]:
        w.healthy(config="second.toml")
    w.kill("s1", "s2")
    w.start("s3")
    until(
        lambda: w.admin("recover", "--yes", "--timeout", 15, config="stray.toml").returncode == 0,
        20,
        "the stray is not recovered",
    )
    change = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 5, config="second.toml")
    w.kill("s3")
    w.start("s1", "s2")
    until(lambda: w.status().get("steerer"), 10, "the cluster is not back")
    poll = w.status()["settings"]["host_poll_ns"] // 10**6
    verdict(
        change.returncode == 0 and poll != 777,
        f"a change to 777 exits {change.returncode}, and the cluster's poll_ms is {poll}",
    )
