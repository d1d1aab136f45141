"""Right: the window that an agent reports for a jump is one that its wrong spans touch (C28), so
that `order --doubtful` proves no false order (G9).
Trigger: a host can't reach its own site's servers for 2.5 s, but syncs with another site's, 8 ms
away. Early in the cut its clocks all jump 2 ms, it stamps an event, and they jump 1.5 ms more.
After the cut its own servers show that. The list is taken 4 s later. In the control it is cut off
from both sites."""

import sys
import time

from two_sites import FAR, NEAR, Sites
from world import World, until, verdict

with World(relayed=True) as world:
    sites = Sites(world)
    sites.stamp_wrongly(NEAR + FAR if sys.argv[1:] == ["control"] else NEAR)
    world.jump("jumpy", 1_500_000, 1_500_000)
    time.sleep(2.5)
    world.cuts.clear()
    time.sleep(4)
    lists = "".join(sites.listed(host, "--scope", "site") for host in sites.handles)
    print(lists, end="")
    done = sites.false_pair(lists)
    until(lambda: done.returncode != 0 or '"doubtful"' in lists, 0.01, "the jump went unnoticed")
verdict(done.returncode == 0, f"the later event and the earlier: {done.stdout.splitlines()[0]}")
