"""Right: a new era begins above all earlier reads (C4, B1).
Trigger: one server's wall clock is half an hour fast, and an era goes by it. After a power cut that
clock is right, and the disks are restored from before that era. In the control it was never fast.
"""

import sys
import time

from world import World, disorder, until, verdict

S, H, HOUR = ["s1", "s2", "s3"], ["h1", "h2", "h3"], 3600 * 10**9
FAST = 0 if "control" in sys.argv else HOUR // 2
with World() as w:

    def power_on(*words: str) -> None:
        w.start(*S)
        for h in H:
            w.host(h, "east")
        if words:
            until(lambda: w.admin("recover", "--yes", *words).returncode == 0, 30, "no recovery")
        until(lambda: all(map(w.now, H)), 20, "the hosts don't read")
        time.sleep(2)

    w.software_clocks()
    for name in S + H:  # the story begins an hour ago
        w.jump(name, wall=-HOUR)
    w.init(dict.fromkeys(S, "east"))
    power_on()
    backup = {s: w.state(s).read_bytes() for s in S}
    w.power_off(*S, *H)
    for name in S + H:
        w.jump(name, wall=HOUR + FAST * (name == "s3"))
    power_on("--no-host-survived")
    w.power_off(*S, *H)
    w.jump("s3", wall=-FAST)
    for s in S:
        w.state(s).write_bytes(backup[s])
    power_on("--no-host-survived")
    count, worst = disorder(w.reads)
    verdict(count, f"{count} reads lie below earlier ones, by up to {worst / 1000:.1f} s")
