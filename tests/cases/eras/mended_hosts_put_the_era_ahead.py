"""Right: no era begins ahead of the date, unless the wall clocks are behind the time given (C59).
Trigger: two of five hosts had wall clocks that were a day slow, and the other three are new. After
a power cut every wall clock is right, and the disks are restored from before the last era. No stamp
has ever led the date. In the control no clock was ever slow.
"""

import sys
import time

from world import World, until, verdict

S, OLD, NEW, HOUR = ["s1", "s2", "s3"], ["h1", "h2"], ["h3", "h4", "h5"], 3600 * 10**9
SLOW = 0 if "control" in sys.argv else 24 * HOUR
with World() as w:

    def power_on(hosts: list[str], *words: str) -> None:
        w.start(*S)
        for h in hosts:
            w.host(h, "east")
        if words:
            until(lambda: w.admin("recover", "--yes", *words).returncode == 0, 30, "no recovery")
        until(lambda: all(map(w.now, hosts)), 20, "the hosts don't read")
        time.sleep(2)

    w.software_clocks()
    for name in S + OLD:  # the story begins an hour ago
        w.jump(name, wall=-HOUR - SLOW * (name in OLD))
    w.init(dict.fromkeys(S, "east"))
    power_on(OLD)
    backup = {s: w.state(s).read_bytes() for s in S}
    w.power_off(*S, *OLD)
    for name in S + OLD:
        w.jump(name, wall=HOUR)
    power_on(OLD, "--no-host-survived")
    w.power_off(*S, *OLD)
    for h in OLD:
        w.jump(h, wall=SLOW)
    for s in S:
        w.state(s).write_bytes(backup[s])
    power_on(OLD + NEW, "--no-host-survived")
    lead = w.now("h3")[0] / 1e9 - time.time()
    verdict(lead > 3, f"every wall clock is right, and stamps lead the date by {lead:.0f} s")
