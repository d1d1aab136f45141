"""Right: a host whose clocks all jumped is right again once it syncs, and reports a window that its
wrong spans touch (C28, L12). So `order --doubtful` proves no false order (G9).
Trigger: the page is deleted, and the agent makes it anew. Just then the host is frozen for 50 ms.
A program that had the page open stamps an event 0.2 s after the agent has found the jump.
In the control the page stays."""

import ctypes
import signal
import sys
import time

from lists import BEFORE, Ledger
from world import LIB, MS, World, until, verdict

control = sys.argv[1:] == ["control"]

with World() as world:
    ledger = Ledger(world)
    page = world.shm / "jumpy.page"
    if not control:
        page.unlink()
    until(page.exists, 10, "no new page")
    fresh = ctypes.c_void_p()
    assert LIB.spanclock_open(bytes(page), ctypes.byref(fresh)) == 0
    world.handles["fresh"] = fresh
    world.signal(signal.SIGSTOP, "jumpy")
    time.sleep(0.06)
    world.jump("jumpy", -50 * MS, -50 * MS)
    world.signal(signal.SIGCONT, "jumpy")
    until(lambda: world.doubts("fresh"), 10, "the jump went unnoticed")
    time.sleep(0.2)
    ledger.stamp("earlier", "sound")
    ledger.stamp("later", "jumpy")
    code = ledger.order("later", "earlier", ledger.listed("jumpy") + ledger.listed("sound"))
verdict(code == BEFORE, f"`order --pair` of the later event and the earlier exited {code}")
