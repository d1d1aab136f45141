"""Right: a host whose clocks all stood still reports a doubtful window that its wrong spans touch,
whenever its agent is killed (C28, C72). So `order --doubtful` proves no false order (G9).
Trigger: the host is frozen for 400 ms, stamps an event, and has its wall clock set right. Its agent
dies just as it has replaced the wrong span. No signal is so exact, so the page is copied at that
instant, and put back once the agent is dead. In the control it is not put back."""

import mmap
import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, verdict

SLOT_GENERATION = 5120  # the offset of the site's, whose slot is written last

with World(relayed=True) as w:
    ledger = Ledger(w)
    ledger.stamp_wrongly("trade", -400 * MS)
    with open(w.shm / "jumpy.page", "r+b") as file, mmap.mmap(file.fileno(), 0) as page:
        sys.setswitchinterval(1)  # the relay's thread must not interrupt the loop
        before = page[SLOT_GENERATION]
        w.jump("jumpy", wall=400 * MS)
        while page[SLOT_GENERATION] == before:
            pass
        image = page[:]
        sys.setswitchinterval(0.005)
        time.sleep(0.6)
        w.kill("jumpy")
        if "control" not in sys.argv:
            page[:] = image
    w.cuts.clear()
    w.start("jumpy")
    time.sleep(3)
    lists = ledger.listed("jumpy") + ledger.listed("sound")
    code = ledger.order("trade wrong", "trade right", lists)
    verdict(
        code == BEFORE or not w.doubts("jumpy"),
        f"doubtful windows: {w.doubts('jumpy')}; `order --pair LATER EARLIER` exited {code}",
    )
