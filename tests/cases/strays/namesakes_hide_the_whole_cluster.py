"""Right: a command that hears two histories, of which one wins only by a `recover`, reports the
split and changes neither (docs/internals/membership.md). "Only strays answer" is said only if no
latest member answers (docs/commands.md). A change that exits 0 is on the cluster's disks (O8).
Trigger: all three servers were replaced by new machines of the same names. The old machines, which
are still the seeds, come back on old disks, and someone recovers them. The cluster runs and answers
throughout. Then `.latest` is deleted, as `status` offers. In the control the new names differ."""

import json
import shutil
import sys
import time

from world import World, until, verdict

OLD = ["s1", "s2", "s3"]
NEW = ["s4", "s5", "s6"] if sys.argv[1:] == ["control"] else OLD
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*OLD)
    w.healthy()
    for name in OLD:
        shutil.copytree(w.dir / "prod/servers" / name, w.dir / f"old-{name}")
        toml = w.dir / f"old-{name}/server.toml"
        toml.write_text(toml.read_text().replace(f"{w.shm}/{name}", f"{w.shm}/old-{name}"))
        w.argv[f"old-{name}"] = [*w.argv[name][:2], toml]
    for number, (old, new) in enumerate(zip(OLD, NEW), 50):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        shutil.rmtree(w.dir / "prod/servers" / old)
        w.numbers[new] = number
        w.join(new, "east")
        w.healthy()
    seeds = json.dumps([w.address(name) for name in NEW])
    (w.dir / "prod/new.toml").write_text(f'seeds = {seeds}\nkeys = "admin.keys"\n')
    w.start("old-s1", "old-s2")
    until(
        lambda: w.admin("recover", "--yes", "--timeout", 15, config="other.toml").returncode == 0,
        20,
        "the strays are not recovered",
    )
    w.start("old-s3")
    time.sleep(3)
    if w.admin("status", "--check", config="new.toml").returncode:
        sys.exit(2)
    waits = [wait["why"][:70] for wait in w.status()["waits"]]
    (w.dir / "prod/admin.toml.latest").unlink()
    code = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 3).returncode
    poll = w.status(config="new.toml")["settings"]["host_poll_ns"] // 10**6
    verdict(
        "only strays" in str(waits) or (code == 0 and poll != 777),
        f"beside a healthy cluster that answers, `status` says {waits}. Without the `.latest` "
        f"file, a change to 777 exits {code}, and the cluster's poll_ms is {poll}",
    )
