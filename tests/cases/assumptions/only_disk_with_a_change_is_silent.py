"""Right: a change that was acknowledged is never lost (B5).
Trigger: every machine loses power. Seven of eight servers come back on disks from before a change,
and the eighth stays down. No operator acts. In the control it starts too."""

import sys
import time

from world import World, until, verdict

S = [f"s{n}" for n in range(1, 9)]
with World() as w:
    w.init(dict.fromkeys(S, "a"))
    w.start(*S)
    w.healthy()
    backups = {name: w.state(name).read_bytes() for name in S[:7]}
    until(lambda: w.admin("settings", "set", "--poll-ms", 777).returncode == 0, 25, "no change")
    time.sleep(1)
    w.power_off(*S)
    for name, backup in backups.items():
        w.state(name).write_bytes(backup)
    w.start(*(S[::-1] if "control" in sys.argv else backups))
    until(lambda: w.status().get("steerer"), 20, "no steerer")
    poll = w.status()["settings"]["host_poll_ns"] // 10**6
    verdict(poll != 777, f"the poll was set to 777 ms, and is {poll} ms after the reboot")
