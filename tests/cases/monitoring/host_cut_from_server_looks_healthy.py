"""Right: a restart that `status --check` allows keeps healthy hosts within 5 ms (runbook; O21).
Trigger: a host can't reach one of the three servers of its site. Another is then stopped for 22 s,
as for a reboot. The control cuts nothing."""

import sys
import time

from world import World, verdict

with World(relayed=True) as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    if sys.argv[1:] != ["control"]:
        w.cut(["h1"], ["s3"])
    w.host("h1", "east")
    w.healthy()
    time.sleep(10)
    if w.admin("status", "--check").returncode:
        verdict(False, "the operator is warned")
    w.power_off("s1")
    time.sleep(22)
    span = w.now("h1")
    if not span:
        sys.exit(2)
    width = (span[1] - span[0]) / 2e6
    verdict(
        False,
        f"`status --check` exited 0; 22 s later the host is {width:.2f} ms wide",
        late=width >= 5,
    )
