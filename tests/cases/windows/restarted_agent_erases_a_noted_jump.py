"""Right: a jump that an agent has noted on disk stays there until a sync, so that a reboot doesn't
hide it (G9).
Trigger: a cut-off host's clocks all jump 8 s ahead, and it stamps an event. Its counter alone then
jumps by 5 ms, its agent is restarted, and it reboots. The control leaves the restart out."""

import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

with World(relayed=True) as world:
    ledger = Ledger(world)
    ledger.stamp_wrongly("first", 8000 * MS)
    time.sleep(1)
    ledger.add_to_marker(5, 5 * MS)  # the counter's offset
    time.sleep(1)
    if "control" not in sys.argv:
        world.kill("jumpy")
        world.start("jumpy")
    time.sleep(1.5)
    ledger.reboot()
    time.sleep(7)
    lists = ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("first right", "first wrong", lists)
verdict(code == BEFORE, f"`order --pair` of the later event and the earlier exited {code}")
