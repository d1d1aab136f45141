"""Right: one server of a site is outvoted however its clocks run (C20). A count of clock faults
means that this server's "clocks jumped"; "if that repeats, replace the machine" (docs/runbook.md).
Trigger: a3's oscillator runs at +200 ppm for good, which a2 (-90 ppm) can prove and a1 (+90 ppm)
cannot. The control has a3 at +90 ppm."""
import sys
from time import sleep

from net import Net, verdict

with Net([3], hosts=2, remote=False, burst=0, direct=True, drift=0) as w:
    w.rate("a1", 90)
    w.rate("a2", -90)
    w.up()
    w.finish()
    w.rate("a3", 90 if "control" in sys.argv else 200)
    sleep(60)
    faults = {member["name"]: member["clock_faults"] for member in w.status()["members"]}
    verdict(faults["a1"] or faults["a2"], f"only a3's clock is wrong; clock faults: {faults}")
