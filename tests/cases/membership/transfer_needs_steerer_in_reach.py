"""Right: one reachable server is enough for a command (O5), `steer transfer` among them (O9).
Trigger: the administrator's machine reaches a majority of a healthy cluster, but not its steerer.
The control reaches less: only one follower."""

import sys

from world import World, verdict

with World(relayed=True) as w:
    w.init({name: "a" for name in ("s1", "s2", "s3")})
    w.start("s1", "s2", "s3")
    w.healthy()
    assert w.admin("steer", "transfer", "s1").returncode == 0
    w.cut(["outside"], ["s1", "s3"] if sys.argv[1:] == ["control"] else ["s1"])
    change = w.admin("settings", "set", "--poll-ms", 150)
    transfer = w.admin("steer", "transfer", "s2")
    w.cuts = set()
    steerer = w.status()["steerer"]
    verdict(
        transfer.returncode != 0 or steerer != "s2",
        f"`settings set` exits {change.returncode}, `steer transfer s2` exits"
        f" {transfer.returncode} ({transfer.stderr.strip()}); {steerer} steers",
    )
