"""Right: a new era begins above all earlier reads (C4, B1). The hosts' objection holds it back
against the word that no host survived, and a time that the operator names ends that.
Trigger: one server's wall clock is half an hour fast, and an era goes by it. After a power cut that
clock is right, and the disks are restored from before that era. In the control it was never fast.
"""

import sys
import time

from power_cuts import HOUR, H, S, disks_of, power_on, power_on_and_read, put_back
from world import World, disorder, until, verdict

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
    power_on(w)

    def recover(*more: object) -> int:
        return w.admin("recover", "--yes", "--no-host-survived", *more).returncode

    until(lambda: recover() == 0, 30, "no recovery")
    if not until(lambda: all(map(w.now, H)), 50):
        if "objection: hosts" not in (status := w.admin("status").stdout):
            verdict(True, f"status gives no objection: {status}")
        if recover("--not-before", time.time_ns()) == 0:
            verdict(True, "a time below the hosts' frames was taken")
        latest = max(read[3] for read in w.reads)
        until(lambda: recover("--not-before", latest + 10**9) == 0, 10, "the time is not taken")
        if not until(lambda: all(map(w.now, H)), 10):
            verdict(True, "the hosts don't read after a time was named")
    time.sleep(2)
    count, worst = disorder(w.reads)
    verdict(count, f"{count} reads lie below earlier ones, by up to {worst / 1000:.1f} s")
