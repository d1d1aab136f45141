"""Right: a new era begins above all earlier reads (C4, B1), and at the date (C42), also on a backup
from below feature level 3 that missed an era of 0.4.0, which led the date.
Trigger: the backup is restored after the upgrade. refuse_ms is 3, to shorten the waits. The control
keeps the disks, which know of the lead."""

import os
import signal
import sys
import time
from pathlib import Path

from world import BIN, World, disorder, until, verdict

control = "control" in sys.argv
S, H = ["s1", "s2", "s3"], ["h1", "h2"]
with World() as w:
    signal.alarm(300)

    def power_on() -> None:
        w.start(*S)
        for name in H:
            w.host(name, "east")

    def lead(patience: float) -> float:
        until(lambda: all(map(w.now, H)), patience, "the hosts don't read")
        time.sleep(1)
        return until(lambda: w.now("h1"), 5, "h1 doesn't read")[0] / 1e9 - time.time()

    w.bin = Path(os.environ["LAST_RELEASE"]) / "build/bin"
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    lead(30)
    backup = {name: w.state(name).read_bytes() for name in S}
    w.power_off(*S, *H)
    power_on()
    before = lead(40)
    if before < 60:
        print("could not set the scene: the era of 0.4.0 doesn't lead")
        sys.exit(2)

    w.power_off(*S, *H)
    w.bin = BIN
    for name in S:
        w.argv[name][0] = BIN / "spanclock-server"
        if not control:
            w.state(name).write_bytes(backup[name])
    power_on()
    after = lead(200)
    warned = "lead the date" in w.admin("status").stdout
    count, worst = disorder(w.reads)
    verdict(
        count or abs(after - (before if control else 0)) > 1 or warned != control,
        f"stamps led the date by {before:.1f} s, and now by {after:.1f} s; status warns: {warned}; "
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
