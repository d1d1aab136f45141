"""Right: `spanclock doubtful` lists no time as clear whose reads no sync has tested (G9).
Triggers: a host's clocks stand still for 0.5 s, it stamps an event, and it is suspended before its
next sync. Later it is resumed from an image of its memory that is older than a window. The control
has neither."""

import sys
import time

from lists import BEFORE, Ledger
from world import MS, World, raw, verdict

control = sys.argv[1:] == ["control"]

with World(relayed=True) as world:
    ledger = Ledger(world)
    page = world.shm / "jumpy.page"
    ledger.stamp("sound first", "sound")
    ledger.stamp_wrongly("frozen", -500 * MS)
    if not control:
        ledger.mark_suspend()
    world.cuts.clear()
    time.sleep(4)

    ledger.stamp("between", "jumpy")
    time.sleep(1)
    world.kill("jumpy")
    snapshot, taken = page.read_bytes(), raw()
    world.start("jumpy")
    time.sleep(1)
    ledger.stamp_wrongly("ahead", 500 * MS)
    ledger.await_window()
    time.sleep(2)
    if not control:
        world.kill("jumpy")
        with open(page, "r+b") as file:
            file.write(snapshot)
        world.jump("jumpy", taken - raw() - 500 * MS)
        ledger.mark_suspend()
        world.start("jumpy")
    ledger.stamp("last", "jumpy")

    lists = ledger.listed("jumpy") + ledger.listed("sound")
    false = [
        pair
        for pair in [("frozen wrong", "frozen right"), ("ahead right", "ahead wrong")]
        if ledger.order(*pair, lists) == BEFORE
    ]
    true = ledger.order("sound first", "between", lists) == BEFORE
verdict(false or not true, f"false orders that were proved: {false}; a true one was: {true}")
