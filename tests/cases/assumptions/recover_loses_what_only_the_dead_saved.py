"""Right: a change that was acknowledged is never lost (B5).
Trigger: three of five servers save a change while the other two are cut off, and are then
destroyed. The two are recovered. In the control they are not cut off."""

import sys
import time

from world import World, until, verdict

DEAD, LEFT = ["s1", "s2", "s3"], ["s4", "s5"]
with World(relayed=True) as w:
    w.init(dict.fromkeys(DEAD + LEFT, "a"))
    w.start(*DEAD, *LEFT)
    w.healthy()
    if sys.argv[1:] != ["control"]:
        w.cut(LEFT, DEAD)
    until(lambda: w.admin("settings", "set", "--poll-ms", 777).returncode == 0, 25, "no change")
    time.sleep(1)
    w.power_off(*DEAD)
    time.sleep(2)
    until(lambda: w.admin("recover", "--yes").returncode == 0, 40, "no recovery")
    poll = until(lambda: w.status().get("settings"), 15, "no status")["host_poll_ns"] // 10**6
    verdict(poll != 777, f"the poll was set to 777 ms, and is {poll} ms after `recover`")
