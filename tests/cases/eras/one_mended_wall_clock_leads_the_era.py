"""Right: no era begins ahead of the date, and one server's bad clock is outvoted if all answer
(C59, C20, docs/safety.md).
Trigger: under the last release, the steerer's wall clock is a day slow, which harms nothing. This
release is installed. All machines lose power and boot into it, with all wall clocks right and their
own disks. No operator acts. refuse_ms is 3, to shorten the wait.
In the control no clock is slow."""

import os
import sys
import time
from pathlib import Path

from world import BIN, World, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
SLOW = 0 if "control" in sys.argv else 86_400 * 10**9
with World() as w:

    def power_on() -> float:
        for s in S:
            w.argv[s][0] = w.bin / "spanclock-server"
        w.start(*S)
        for h in H:
            w.host(h, "east")
        return until(lambda: w.now("h1"), 90, "h1 doesn't read")[0] / 1e9 - time.time()

    w.bin = Path(os.environ["LAST_RELEASE"], "build/bin")
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    bad = w.status()["steerer"]
    w.jump(bad, wall=-SLOW)
    time.sleep(12)  # past the next save by all
    w.healthy()
    w.power_off(*S, *H)
    w.jump(bad, wall=SLOW)
    w.bin = BIN
    lead = power_on()
    verdict(lead > 5, f"the new era's stamps lead the date by {lead:.0f} s")
