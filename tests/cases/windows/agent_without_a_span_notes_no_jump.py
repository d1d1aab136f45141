"""Right: an agent that finds itself held up for over 0.4 s, with no sync since, notes that on disk,
so that a reboot hides no jump (G9; docs/ledgers.md).
Trigger: while a cut-off host's agent is paused, its clocks all jump 8 s ahead, it stamps an event,
and NTP sets its wall clock right. The agent then runs for 3 s before the reboot, but has dropped
its span, and so notes nothing. The control leaves the wall clock alone."""

import signal
import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

with World(relayed=True) as world:
    ledger = Ledger(world)
    world.signal(signal.SIGSTOP, "jumpy")
    ledger.stamp_wrongly("first", 8000 * MS)
    if "control" not in sys.argv:
        world.jump("jumpy", wall=-8000 * MS)
    world.signal(signal.SIGCONT, "jumpy")
    time.sleep(3)
    ledger.reboot()
    time.sleep(7)
    lists = ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("first right", "first wrong", lists)
verdict(code == BEFORE, f"`order --pair` of the later event and the earlier exited {code}")
