"""Right: `spanclock doubtful` lists no time as clear whose reads no sync has tested (G9).
Trigger: a host's clocks all jump 3 s ahead, it stamps an event, and it is suspended before its next
sync. The stamp lies beyond its first span after that. The control has no suspend."""

import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

with World(relayed=True) as world:
    ledger = Ledger(world)
    ledger.stamp_wrongly("trade", 3000 * MS)
    if "control" not in sys.argv:
        ledger.mark_suspend()
    world.cuts.clear()
    time.sleep(5)
    lists = ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("trade right", "trade wrong", lists)
verdict(code == BEFORE, f"`order --pair` of the later event and the earlier exited {code}")
