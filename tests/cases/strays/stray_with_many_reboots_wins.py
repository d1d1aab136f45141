"""Right: when a stray meets the cluster, the history that went on unbroken wins, so the cluster's
confirmed changes stay (docs/internals/membership.md, "Strays").
Trigger: the first server comes back on an early copy of its disk, cut off, and its settings are
changed after each of four reboots. In the control it reboots only once."""

import shutil
import sys
import time

from world import World, until, verdict

with World(relayed=True) as w:
    w.init({"s1": "east"})
    w.start("s1")
    w.healthy()
    early = w.state("s1").read_bytes()
    (w.dir / "apart").mkdir()
    for name in ("admin.toml", "admin.keys"):
        shutil.copy(w.dir / "prod" / name, w.dir / "apart")
    w.join("s2", "east")
    w.join("s3", "east")
    w.healthy()
    w.power_off("s1")
    until(lambda: w.admin("settings", "set", "--poll-ms", 77).returncode == 0, 10, "no change")

    w.cut(["s1", "outside"], ["s2", "s3"])
    w.state("s1").write_bytes(early)
    polls = iter(range(101, 200))
    for _ in range(1 if sys.argv[1:] == ["control"] else 4):
        w.power_off("s1")
        w.start("s1")
        for _ in range(7):
            words = ("settings", "set", "--poll-ms", next(polls))
            until(lambda: w.admin(*words, at="apart").returncode == 0, 15, "no stray")
    w.cuts.clear()
    time.sleep(6)
    status = w.status()
    members = [member["name"] for member in status["members"]]
    poll = status["settings"]["host_poll_ns"] / 1e6
    verdict(
        members != ["s1", "s2", "s3"] or poll != 77,
        f"the members are {members}, and poll_ms is {poll:g} (s1 to s3, and 77, are right)",
    )
