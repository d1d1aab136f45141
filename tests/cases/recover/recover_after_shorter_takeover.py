"""Right: `recover` is refused if a host gets new frames from elsewhere (O11), and acknowledged
changes stay (B5).
Trigger: `takeover_ms` is lowered from 5000 to 250. Just then s1 is cut off from a working majority,
while a host reaches all three, and `recover` is run against s1. The control never raises it."""

import shutil
import sys
import time

from world import MS, World, verdict

control = sys.argv[1:] == ["control"]
with World(relayed=True) as w:
    w.software_clocks()
    w.init({name: "a" for name in ("s1", "s2", "s3")})
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start("s1", "s2", "s3")
    w.healthy()
    w.host("h1", "a")
    assert w.admin("steer", "transfer", "s2").returncode == 0
    if not control:
        assert w.admin("settings", "set", "--takeover-ms", 5000).returncode == 0
    time.sleep(2)
    assert w.admin("settings", "set", "--takeover-ms", 250).returncode == 0
    time.sleep(0.3)

    w.cut(["s1", "outside"], ["s2", "s3"])
    time.sleep(1)
    done = w.admin("recover", "--yes", "--timeout", 20)
    print((done.stderr + done.stdout).strip().splitlines()[-1])
    w.cuts = set()
    w.cut(["s1"], ["s2", "s3", "outside"])
    assert w.admin("settings", "set", "--poll-ms", 150, config="other.toml").returncode == 0
    w.cuts = set()
    time.sleep(5)
    status = w.status()
    members, poll = [m["name"] for m in status["members"]], status["settings"]["host_poll_ns"] / MS
    verdict(
        done.returncode == 0 or len(members) != 3 or poll != 150,
        (
            f"recover exits {done.returncode} (1 is right); once the cut has ended: members"
            f" {members}, poll_ms {poll:g} (150 was acknowledged)"
        ),
    )
