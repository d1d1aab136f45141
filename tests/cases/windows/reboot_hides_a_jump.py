"""Right: after a reboot, `doubtful` lists no time as clear that a wrong stamp may have (G9).
Trigger: a host's clocks all jump 4 s ahead, it stamps an event, and it reboots: once after a sync
has shown the jump, and once before. In the control its list is saved first."""

import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

control = sys.argv[1:] == ["control"]
wrong = []

with World(relayed=True) as world:
    ledger = Ledger(world)
    for name in "shown", "not shown":
        ledger.path.write_text("")
        ledger.stamp_wrongly(name, 4000 * MS)
        if control or name == "shown":
            ledger.await_window()
        saved = ledger.listed("jumpy") if control else ""
        time.sleep(1.5)
        ledger.reboot()
        time.sleep(6)
        ledger.stamp("later", "jumpy")
        lists = saved + ledger.listed("jumpy") + ledger.listed("sound")
        if ledger.order(f"{name} right", f"{name} wrong", lists) == BEFORE:
            wrong.append(f"a false order was proved after a jump that was {name}")
        if ledger.order(f"{name} right", "later", lists) != BEFORE:
            wrong.append(f"a true order was not proved long after a jump that was {name}")
verdict(wrong, "; ".join(wrong) or "only the true orders were proved")
