"""Right: one reachable server is enough for a command (O5), `steer transfer` among them (O9).
Trigger: the administrator's machine reaches only s1, which steers a healthy cluster of three. The
control reaches all."""

import sys

from world import World, verdict

with World(relayed=True) as w:
    w.init({name: "a" for name in ("s1", "s2", "s3")})
    w.start("s1", "s2", "s3")
    w.healthy()
    assert w.admin("steer", "transfer", "s1").returncode == 0
    if sys.argv[1:] != ["control"]:
        w.cut(["outside"], ["s2", "s3"])
    change, transfer = w.admin("settings", "set", "--poll-ms", 150), w.admin(
        "steer", "transfer", "s2"
    )
    w.cuts = set()
    steerer = w.status()["steerer"]
    verdict(
        steerer != "s2",
        (
            f"`settings set` exits {change.returncode}, `steer transfer s2` exits"
            f" {transfer.returncode} ({transfer.stderr.strip()}); {steerer} steers"
        ),
    )
