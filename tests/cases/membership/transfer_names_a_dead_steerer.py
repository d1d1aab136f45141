"""Right: `steer transfer NAME` exits 0 only if that server steers (O2, O9).
Trigger: `takeover_ms` is 5000, and the steerer has just crashed. The operator asks that it steers,
while both followers answer. In the control the crashed server is a follower."""

import sys
import time

from world import World, verdict

SERVERS = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.healthy()
    if w.admin("steer", "transfer", "s2" if sys.argv[1:] == ["control"] else "s1").returncode:
        sys.exit(2)
    if w.admin("settings", "set", "--takeover-ms", 5000).returncode:
        sys.exit(2)
    time.sleep(1)
    w.kill("s1")
    done = w.admin("steer", "transfer", "s1", "--timeout", 8)
    verdict(
        done.returncode == 0,
        f"s1 is dead, and `steer transfer s1` exits {done.returncode}: "
        + (done.stdout + done.stderr).strip(),
    )
