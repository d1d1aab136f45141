"""Right: after all servers reboot on their newest disks, the cluster goes on by itself (C37, C39).
Trigger: earlier, a mistaken `recover` split off the west, and the operator gave that up by the
runbook: stopped its servers, and emptied their data folders. Their notes kept the version of the
west's roster, which they have saved ever since. In the control their machines rebooted too."""

import time

from split_west import EAST, WEST, found_and_cut, split_and_empty
from world import World, until, verdict

with World(relayed=True) as w:
    found_and_cut(w)
    split_and_empty(w)
    w.start(*WEST)
    w.healthy()
    until(lambda: w.admin("settings", "set", "--poll-ms", 150).returncode == 0, 10, "no change")
    time.sleep(2)

    w.power_off(*EAST, *WEST)
    w.start(*EAST, *WEST)
    steerer = until(lambda: w.status().get("steerer"), 20)
    waits = [wait["why"] for wait in w.status()["waits"]]
    verdict(not steerer, f"after all rebooted, the steerer is {steerer}; waits: {waits}")
