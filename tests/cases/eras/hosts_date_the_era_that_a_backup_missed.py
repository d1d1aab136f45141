"""Right: a new era begins above all earlier reads (C4, B1).
Trigger: one server's wall clock is half an hour fast, and an era goes by it. After a power cut that
clock is right, and the disks are restored from before that era. In the control it was never fast.
"""

import sys

from power_cuts import HOUR, H, S, disks_of, power_on_and_read, put_back
from world import World, disorder, verdict

FAST = 0 if "control" in sys.argv else HOUR // 2
with World() as w:
    w.software_clocks()
    for name in S + H:  # the story begins an hour ago
        w.jump(name, wall=-HOUR)
    w.init(dict.fromkeys(S, "east"))
    power_on_and_read(w, H)
    backup = disks_of(w)
    w.power_off(*S, *H)
    for name in S + H:
        w.jump(name, wall=HOUR + FAST * (name == "s3"))
    power_on_and_read(w, H, "--no-host-survived")
    w.power_off(*S, *H)
    w.jump("s3", wall=-FAST)
    put_back(w, backup)
    power_on_and_read(w, H, "--no-host-survived")
    count, worst = disorder(w.reads)
    verdict(count, f"{count} reads lie below earlier ones, by up to {worst / 1000:.1f} s")
