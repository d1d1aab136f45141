"""Right: one reachable server is enough for a command (O5), so reaching one more does no harm.
Trigger: s2 is cut off from the other servers, which steer on. The administrator's machine reaches
s2 and the steerer, but not the third. The control reaches less: only the steerer."""

import sys
import time

from world import World, verdict

SERVERS = ["s1", "s2", "s3"]
with World(relayed=True) as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.healthy()
    if w.admin("steer", "transfer", "s3").returncode:
        sys.exit(2)
    time.sleep(0.5)
    w.cut(["s2"], ["s1", "s3"])
    w.cut(["outside"], ["s1", "s2"] if sys.argv[1:] == ["control"] else ["s1"])
    time.sleep(1)
    change = w.admin("settings", "set", "--poll-ms", 150, "--timeout", 10)
    transfer = w.admin("steer", "transfer", "s1", "--timeout", 10)
    verdict(
        change.returncode or transfer.returncode,
        f"`settings set` exits {change.returncode} ({change.stderr.strip()}), and"
        f" `steer transfer s1` {transfer.returncode} ({transfer.stderr.strip()})",
    )
