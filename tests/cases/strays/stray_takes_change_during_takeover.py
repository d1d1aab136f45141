"""Right: a change that exits 0 is on the disks of the cluster's majority, and rides out a crash of
the steerer (O8, B5), and one reachable server is enough for a command (O5).
Trigger: the scene of recovered_stray_captures_commands, but the cluster's steerer crashes just as
the change is asked for. In the control it doesn't, and the change is refused as the manual says."""

import json
import shutil
import sys

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*OLD)
    w.healthy()
    w.power_off("s1")
    for old, new in zip(OLD, NEW):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        w.join(new, "east")
        w.healthy()
    (w.dir / "prod/new.toml").write_text(
        f'seeds = {json.dumps([w.address(name) for name in NEW])}\nkeys = "admin.keys"\n'
    )
    w.start("s1")
    until(
        lambda: w.admin("recover", "--yes", "--timeout", 15, config="other.toml").returncode == 0,
        20,
        "the stray is not recovered",
    )
    until(lambda: "split" in json.dumps(w.status().get("waits")), 10, "no split is reported")
    if not control:
        w.kill(w.status(config="new.toml")["steerer"])
    code = w.admin("settings", "set", "--poll-ms", 777).returncode
    until(lambda: w.status(config="new.toml").get("steerer"), 10, "no takeover")
    poll = w.status(config="new.toml")["settings"]["host_poll_ns"] // 10**6
    shown = [member["name"] for member in w.status()["members"]]
    w.kill("s1")
    after = w.admin("status", "--timeout", 3).returncode
    verdict(
        shown != NEW or (code == 0 and poll != 777) or after,
        f"a change to 777 exits {code}, and the cluster's poll_ms is {poll}; after the takeover "
        f"status shows {shown}; once s1 is stopped, status exits {after}",
    )
