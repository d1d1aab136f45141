"""Right: a new era begins above all earlier reads (C4, B1), also on a backup that missed only eras
that were waited for (docs/guarantees.md, "Assumptions").
Trigger: the backup is taken under 0.3.0, which then waits out two power cuts. The servers are
upgraded one by one, and later restored. refuse_ms is 3, to shorten the waits. The control restores
a backup from after the upgrade. $LAST_RELEASE is the root of a built 0.3.0."""
import os
import sys
import time
from pathlib import Path

from world import BIN, World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2"]
with World() as w:

    def lead(what):
        until(lambda: all(w.now(h) for h in H), 30, "the hosts don't read")
        time.sleep(1)
        span = until(lambda: w.now("h1"), 5, "h1 doesn't read")
        print(f"{what}: stamps lead the date by {span[0] / 1e9 - time.time():.1f} s", flush=True)

    def power_on():
        w.start(*S)
        for h in H:
            w.host(h, "east")

    def backup():
        return {s: w.state(s).read_bytes() for s in S}

    w.bin = Path(os.environ["LAST_RELEASE"], "build/bin")
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    lead("founded")
    saved = backup()
    for _ in range(2):
        w.power_off(*S, *H)
        power_on()
        lead("waited")
    w.bin = BIN
    for s in S:
        w.kill(s)
        w.argv[s][0] = BIN / "spanclock-server"
        w.start(s)
        time.sleep(1)
    lead("upgraded")
    if "control" in sys.argv:
        saved = backup()
    w.power_off(*S, *H)
    for s in S:
        w.state(s).write_bytes(saved[s])
    power_on()
    lead("backup restored, waited")
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
