"""Right: `recover` is refused if a host gets new frames from elsewhere (O11), and acknowledged
changes stay (B5).
Trigger: `frame_ms` is 10000. s1 is cut off from a working majority just after a frame, while a host
reaches all three, and `recover` is run against s1. The control keeps the default `frame_ms`."""

import shutil
import sys
import time

from world import MS, World, until, verdict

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
        assert w.admin("settings", "set", "--frame-ms", 10000).returncode == 0
    time.sleep(12)
    frames = len(w.events("frame_committed"))
    until(lambda: len(w.events("frame_committed")) > frames, 12, "no frame")
    time.sleep(0.2)

    def cut(*pairs):
        return setattr(
            w, "cuts", {(w.number(x), w.number(y)) for a, b in pairs for x, y in ((a, b), (b, a))}
        )

    apart = [("s1", "s2"), ("s1", "s3")]
    cut(*apart, ("outside", "s2"), ("outside", "s3"))
    time.sleep(1)
    done = w.admin("recover", "--yes", "--timeout", 35)
    print(
        "recover exits", done.returncode, "-", (done.stderr + done.stdout).strip().splitlines()[-1]
    )
    cut(*apart, ("outside", "s1"))
    # the majority works
    assert w.admin("settings", "set", "--poll-ms", 150, config="other.toml").returncode == 0
    cut()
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
