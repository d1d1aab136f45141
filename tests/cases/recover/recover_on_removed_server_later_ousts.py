"""Right: acknowledged changes stay (B5), and `recover` refuses if anything that the servers hear
contradicts it (O11).
Trigger: as in recover_on_removed_server_ousts_cluster.py, but the steerer is s7, which joined after
s1 had left. Only its followers have s1 among their seeds, and one of them takes over later. In the
control nobody runs `recover`."""

import shutil
import sys
import time

from world import World, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    old, new = ["s1", "s2", "s3"], ["s4", "s5", "s6", "s7"]
    w.software_clocks()
    w.init({name: "a" for name in old})
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*old)
    w.healthy()
    w.kill("s1")
    for name in new[:3]:
        w.join(name, "a")
    for name in old:
        assert w.admin("member", "remove", name).returncode == 0
    w.power_off("s2", "s3")
    w.join("s7", "a")
    w.healthy()
    assert w.admin("steer", "transfer", "s7").returncode == 0
    w.start("s1")
    time.sleep(8)
    if not control:
        done = w.admin("recover", "--yes", config="other.toml")
        print("recover exits", done.returncode, done.stdout.splitlines()[:3])
    (w.dir / "prod/new.toml").write_text(f'seeds = ["{w.address("s4")}"]\nkeys = "admin.keys"\n')

    def members():
        return [m["name"] for m in w.status(config="new.toml")["members"]]

    print("before the takeover:", members())
    w.kill("s7")
    time.sleep(15)
    verdict(
        members() != new,
        (
            f"15 s after a takeover the members are {members()}, expected {new};"
            f" {len(w.events('alarm'))} alarms"
        ),
    )
