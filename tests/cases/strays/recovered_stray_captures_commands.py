"""Right: a change that exits 0 is on the disks of the cluster's majority (O8, B5), and a command
that reaches the whole healthy cluster shows it (O5, O6).
Trigger: the first servers are replaced one by one, each removed before its replacement is added, so
no member has s1 among its seeds. s1, which was down, comes back. Somebody whose admin.toml is from
`init` sees only s1, and says truthfully to `recover` that s2 and s3 are down. In the control nobody
runs `recover`."""
import json
import shutil
import sys
import time

from world import World, verdict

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
    w.start("s1")
    time.sleep(4)
    if not control:
        done = w.admin("recover", "--yes", "--timeout", 15, config="other.toml")
        print("recover exits", done.returncode, done.stdout.splitlines()[:3])
    shown = [member["name"] for member in w.status()["members"]]
    code = w.admin("settings", "set", "--poll-ms", 777).returncode
    time.sleep(3)
    (w.dir / "prod/new.toml").write_text(f'seeds = ["{w.address("s4")}"]\nkeys = "admin.keys"\n')
    settings = json.loads(w.admin("settings", "show", "--json", config="new.toml").stdout)
    poll = settings["host_poll_ns"] // 10**6
    w.kill("s1")
    after = w.admin("status", "--timeout", 3).returncode
    verdict(
        shown != NEW or (code == 0 and poll != 777) or after,
        f"status shows {shown}; a change to 777 exits {code}, and the cluster's poll_ms is {poll};"
        f" once s1 is stopped, status exits {after}",
    )
