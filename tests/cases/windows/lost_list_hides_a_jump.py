"""Right: a list of doubtful windows that may be incomplete proves nothing (G9).
Trigger: a host's clocks all jump 6 s ahead, it stamps an event, and it loses power before anyone
has saved its list. The wrong stamp lies in a time that its next list gives as clear. In the
control the list is saved first."""

import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

control = sys.argv[1:] == ["control"]

with World(relayed=True) as world:
    ledger = Ledger(world)
    ledger.stamp_wrongly("first", 6000 * MS)
    ledger.await_window()
    saved = ledger.listed("jumpy") if control else ""
    world.power_off("jumpy")
    world.host("jumpy", "east")
    time.sleep(7)
    lists = saved + ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("first right", "first wrong", lists)
verdict(code == BEFORE, f"`order --pair` of the later event and the earlier exited {code}")
