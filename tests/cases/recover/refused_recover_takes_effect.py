"""Right: a `recover` that exits 1, because a host gets frames elsewhere, changes nothing, then or
later (O2, O11, B4, B5).
Trigger: s1 is cut off from a working majority, and the command loses touch with s1 for 2.5 s before
it is refused. Later the host's agent stops. In the control the command never loses touch."""

import shutil
import subprocess
import sys
import time

from world import BIN, MS, World, until, verdict

control = sys.argv[1:] == ["control"]
with World(relayed=True) as w:
    w.software_clocks()
    w.init({name: "a" for name in ("s1", "s2", "s3")})
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start("s1", "s2", "s3")
    w.healthy()
    w.host("h1", "a")
    assert w.admin("steer", "transfer", "s2").returncode == 0
    time.sleep(2)

    def cut(*pairs):
        return setattr(
            w, "cuts", {(w.number(x), w.number(y)) for a, b in pairs for x, y in ((a, b), (b, a))}
        )

    apart = [("s1", "s2"), ("s1", "s3")]
    cut(*apart, ("outside", "s2"), ("outside", "s3"))
    w.procs["recover"] = command = subprocess.Popen(
        [BIN / "spanclock", "recover", "--yes", "--config", w.dir / "prod/admin.toml"],
        stderr=subprocess.PIPE,
        text=True,
    )
    time.sleep(2.5)
    if not control:
        cut(*apart, *(("outside", name) for name in ("s1", "s2", "s3")))
        time.sleep(2.5)
        cut(*apart, ("outside", "s2"), ("outside", "s3"))
    said = command.communicate()[1].strip().splitlines()[-1]
    print("recover exits", command.returncode, "-", said)
    until(lambda: command.returncode == 1, 0.1, "recover was not refused")
    cut(*apart, ("outside", "s1"))
    # the majority works
    assert w.admin("settings", "set", "--poll-ms", 150, config="other.toml").returncode == 0
    w.kill("h1")
    time.sleep(10)
    forced = [e for e in w.events("elected") if "operator" in e.get("text", "")]
    cut()
    time.sleep(4)
    status = w.status()
    members, poll = [m["name"] for m in status["members"]], status["settings"]["host_poll_ns"] / MS
    verdict(
        forced or len(members) != 3 or poll != 150,
        (
            f"{len(forced)} forced elections after the refusal; once the cut has ended: members"
            f" {members}, poll_ms {poll:g} (150 was acknowledged)"
        ),
    )
