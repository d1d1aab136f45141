"""Right: after a reboot, `doubtful` lists no time as clear that a wrong stamp may have, if an agent
had noted the jump on disk (G9).
Trigger: a host's clocks all jump 5 s ahead, it stamps an event, a sync shows the jump, and it
reboots under another hostname. The control keeps the name."""

import os
import socket
import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

if os.environ.get("OWN_UTS") != str(os.getpid()):
    os.environ["OWN_UTS"] = str(os.getpid())
    os.execvp("unshare", ["unshare", "--uts", sys.executable, "-B", *sys.argv])

socket.sethostname("jumpy")
with World(relayed=True) as world:
    ledger = Ledger(world)
    ledger.stamp_wrongly("first", 5000 * MS)
    ledger.await_window()
    time.sleep(1.5)
    if "control" not in sys.argv:
        socket.sethostname("jumpy.example")
    ledger.reboot()
    time.sleep(6)
    lists = ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("first right", "first wrong", lists)
verdict(code == BEFORE, f"`order --pair` of the later event and the earlier exited {code}")
