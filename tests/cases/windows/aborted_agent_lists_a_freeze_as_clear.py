"""Right: a host whose clocks all stood still reports a doubtful window that its wrong spans touch,
also if its wall clock is set right before its next sync, and its agent restarts (C28, C72). So
`order --doubtful` proves no false order.
Trigger: the host's region has a name of 40 bytes, and `expected_half_width_ms` is set. The host is
frozen for 400 ms, stamps an event, and has its wall clock set right. Its agent aborts, and is
started again. In the control the region has a short name, and the agent is killed at that moment
instead. A cut of a second only keeps a sync from coming between the freeze and the step."""

import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, until, verdict

REGION = "america" if "control" in sys.argv else "production-north-america-east-new-jersey"


class InRegion(World):
    def init(self, sites):
        super().init(sites, "--region", f"{REGION},east", "--expected-half-width", "cluster,10")


with InRegion(relayed=True) as w:
    ledger = Ledger(w)
    time.sleep(7)  # the agents have measured their oscillators
    ledger.stamp_wrongly("trade", -400 * MS)
    if w.cli("order", ledger.path, "--pair", "trade wrong", "trade right").returncode != BEFORE:
        print("could not set the scene: the stamps are not out of order")
        sys.exit(2)
    w.jump("jumpy", wall=400 * MS)
    until(lambda: w.procs["jumpy"].poll() is not None, 0.6)
    status = w.procs["jumpy"].poll()
    w.kill("jumpy")
    w.cuts.clear()
    w.start("jumpy")
    time.sleep(3)
    lists = ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("trade wrong", "trade right", lists)
    verdict(
        code == BEFORE,
        f"the agent's exit status: {status}; doubtful windows: {w.doubts('jumpy')};"
        f" `order --doubtful --pair LATER EARLIER` exited {code}",
    )
