"""Right: a change that exits 0 is on the disks of the cluster's majority (O8, B5), and servers that
lack the change in `admin.toml.latest` are refused (O43).
Trigger: the operator has seen a server's removal. Then that machine reaches only one follower of
the healthy cluster, and runs `recover --yes`, which changes nothing on the servers, exits 0, and
drops the note. Later it reaches only the removed server, which someone has recovered alone. The
control leaves the needless `recover` out."""
import sys

from world import World, until, verdict

MEMBERS = ["s1", "s2", "s3"]
with World(relayed=True) as w:
    w.init(dict.fromkeys([*MEMBERS, "s4"], "east"))
    (w.dir / "prod/stray.toml").write_text(f'seeds = ["{w.address("s4")}"]\nkeys = "admin.keys"\n')
    w.start(*MEMBERS, "s4")
    w.healthy()
    w.power_off("s4")
    if w.admin("member", "remove", "s4").returncode:
        sys.exit(2)
    steerer = until(lambda: w.status().get("steerer"), 10, "no steerer")
    follower = next(name for name in MEMBERS if name != steerer)
    w.cut(["outside"], [name for name in MEMBERS if name != follower])
    if "control" not in sys.argv:
        done = w.admin("recover", "--yes")
        print(f"recover exits {done.returncode}: {' '.join((done.stdout or done.stderr).split())}")
    w.cut(MEMBERS, ["outside", "s4"])
    w.start("s4")
    until(
        lambda: w.admin("recover", "--yes", config="stray.toml").returncode == 0,
        20,
        "the stray is not recovered",
    )
    change = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 5)
    w.kill("s4")
    w.cuts = set()
    poll = until(lambda: w.status().get("settings"), 10, "no status")["host_poll_ns"] // 10**6
    verdict(
        change.returncode == 0 and poll != 777,
        f"a change to 777 exits {change.returncode}, and the cluster's poll_ms is {poll}",
    )
