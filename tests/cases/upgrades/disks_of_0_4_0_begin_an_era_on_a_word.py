"""Right: the last disks of 0.4.0 begin an era on the word that `status` names, above all earlier
reads (C4, B1), and with their lead over the date, of which `status` warns.
Trigger: 0.4.0 began an era that led the date. All machines lose power, and boot into this release.
refuse_ms is 3, to shorten the waits. In the control the era of 0.4.0 is its first, with no lead."""

import os
import re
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

    w.bin = Path(os.environ["RELEASE_0_4_0"], "build/bin")
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    before = lead(30)
    if not control:
        w.power_off(*S, *H)
        power_on()
        before = lead(40)
    if before < 60 and not control:
        print("could not set the scene: the era of 0.4.0 doesn't lead")
        sys.exit(2)

    w.power_off(*S, *H)
    w.bin = BIN
    for name in S:
        w.argv[name][0] = BIN / "spanclock-server"
    power_on()

    def named() -> "re.Match[str] | None":
        return re.search(r"`spanclock (recover --no-host-survived[^`]*)`", w.admin("status").stdout)

    w.admin(*until(named, 20, "`status` names no word")[1].split(), "--yes")
    after = lead(30)
    warned = "lead the date" in w.admin("status").stdout
    count, worst = disorder(w.reads)
    verdict(
        count or abs(after - before) > 1 or warned == control,
        f"stamps led the date by {before:.1f} s, and now by {after:.1f} s; status warns: {warned}; "
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
