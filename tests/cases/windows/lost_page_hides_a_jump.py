"""Right: a list that begins on a new page gives no wrong stamp of the old one as clear (G9).
Trigger: a host's agent is killed, its clocks all jump 3 s ahead, it stamps an event, and its page
is deleted. With `reboot`, the host reboots too. In the control the page stays."""

import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

with World(relayed=True) as world:
    ledger = Ledger(world)
    world.kill("jumpy")
    ledger.stamp_wrongly("first", 3000 * MS)
    world.cuts.clear()
    if "control" in sys.argv:
        world.start("jumpy")
    elif "reboot" in sys.argv:
        ledger.reboot()
    else:
        world.power_off("jumpy")
        world.host("jumpy", "east")
    time.sleep(4)
    lists = ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("first right", "first wrong", lists)
verdict(code == BEFORE, f"`order --pair` of the later event and the earlier exited {code}")
