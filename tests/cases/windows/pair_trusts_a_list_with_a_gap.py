"""Right: `order --pair` proves nothing by a host of which the ledger shows a lost list (G9).
Trigger: as in lost_list_hides_a_jump, but the ledger also has an earlier stamp of the lost list's
time. In the control the list is saved first."""

import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

control = sys.argv[1:] == ["control"]

with World(relayed=True) as world:
    ledger = Ledger(world)
    ledger.stamp("start", "jumpy")
    ledger.stamp_wrongly("first", 6000 * MS)
    ledger.await_window()
    saved = ledger.listed("jumpy") if control else ""
    time.sleep(1)
    world.power_off("jumpy")
    world.host("jumpy", "east")
    time.sleep(6)
    lists = saved + ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("first right", "first wrong", lists)
verdict(code == BEFORE, f"`order --pair` of the later event and the earlier exited {code}")
