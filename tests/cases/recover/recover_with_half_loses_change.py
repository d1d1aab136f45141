"""Right: `recover` with half of the members, none rebooted, loses nothing (C43, B5).
Trigger: s1's process is down while s4 is added and a setting is changed. Then s2 and s3 are lost,
s1 is started again, and `recover` runs with the admin.toml from `init`, as on another
administrator's machine. The control leaves s1 running."""

import shutil
import sys
import time

from world import MS, World, until, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    w.software_clocks()
    w.init({name: "a" for name in ("s1", "s2", "s3")})
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start("s1", "s2", "s3")
    w.healthy()
    for name in ("h1", "h2", "h3"):
        w.host(name, "a")
    assert w.admin("steer", "transfer", "s2").returncode == 0
    if not control:
        w.kill("s1")
    w.join("s4", "a")
    assert w.admin("settings", "set", "--poll-ms", 150).returncode == 0
    time.sleep(1)
    w.power_off("s2", "s3")
    if not control:
        w.start("s1")
    time.sleep(6)  # s1 and s4 reach each other all this time
    before = w.status()
    print("before:", {m["name"]: m["state"] for m in before["members"]})
    done = w.admin("recover", "--yes", config="other.toml")
    print(done.stderr + done.stdout, end="")
    after = until(lambda: (s := w.status()).get("steerer") and s, 10, "no steerer after recover")
    time.sleep(2)
    members, poll = [m["name"] for m in after["members"]], after["settings"]["host_poll_ns"] / MS
    print(
        "alarms:",
        [e["text"][:60] for e in w.events("alarm")],
        "waits:",
        [x["why"] for x in w.status()["waits"]],
    )
    verdict(
        members != ["s1", "s4"] or poll != 150,
        (
            f"recover exits {done.returncode}; members {members}, expected ['s1', 's4']; poll_ms"
            f" {poll:g}, expected 150"
        ),
    )
