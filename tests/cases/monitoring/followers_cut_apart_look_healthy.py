"""Right: a restart that `status --check` and `member wait-to-stop` allow leaves a majority that can
steer (runbook; O21, O25).
Trigger: the two followers of three servers can't reach each other, while both reach the steerer.
The steerer is then stopped for 22 s, as for a reboot. The control cuts nothing."""

import sys
import time

from world import World, verdict

with World(relayed=True) as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.host("h1", "east")
    w.healthy()
    if w.admin("steer", "transfer", "s1").returncode:
        sys.exit(2)
    if sys.argv[1:] != ["control"]:
        w.cut(["s2"], ["s3"])
    time.sleep(20)
    warnings = w.status()["warnings"]
    if w.admin("status", "--check").returncode or warnings:
        verdict(False, f"the operator is warned: {warnings}")
    allowed = w.admin("member", "wait-to-stop", "s1").returncode
    w.power_off("s1")
    time.sleep(22)
    span = w.now("h1")
    width = (span[1] - span[0]) / 2e6
    verdict(
        False,
        (
            f"`status --check` exited 0 with no warning, and `wait-to-stop` {allowed}; 22 s into"
            f" the restart the steerer is {w.status().get('steerer')}, and the host is"
            f" {width:.2f} ms wide"
        ),
        late=width >= 5,
    )
