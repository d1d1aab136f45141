"""Right: `status` counts down to a new era, and the time is back "when the count ends"
(docs/runbook.md).
Trigger: all machines lose power, and the servers come back on their last disks with wall clocks
that are a year slow, as from flat batteries. Both hosts' are right. The count then says some
seconds, and stands still. refuse_ms is 3, to shorten it. The control has a third host."""

import sys
import time

from world import World, until, verdict

S = ["s1", "s2", "s3"]
H = ["h1", "h2", "h3"] if "control" in sys.argv else ["h1", "h2"]
with World() as w:

    def power_on():
        w.start(*S)
        for host in H:
            w.host(host, "east")

    def left():
        waits = w.status().get("waits")
        return waits and waits[0].get("left_ns") and waits[0]["left_ns"] / 1e9

    w.software_clocks()
    for name in S + H:  # the outage will take 100 s
        w.jump(name, wall=-100 * 10**9)
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    w.healthy()
    w.power_off(*S, *H)
    for name in S + H:
        w.jump(name, wall=100 * 10**9)
    for server in S:
        w.jump(server, wall=-365 * 86_400 * 10**9)
    power_on()
    time.sleep(6)
    before = until(left, 10, "no count")
    if until(lambda: all(map(w.now, H)), 45):
        verdict(False, "the hosts read")
    after = until(left, 5, "no count")
    verdict(before - after < 40, f"{before:.0f} s were left; 45 s later {after:.0f} s are")
