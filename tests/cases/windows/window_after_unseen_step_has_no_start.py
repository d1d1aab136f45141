"""Right: a doubtful window begins at the host's last sync, so earlier stamps still prove order.
Trigger: a host is frozen for 0.3 s while its agent is down, and its wall clock is set 0.1 s forward
before the agent starts. In the control the wall clock is left alone."""

import json
import sys
import time

from world import MS, World, until, verdict

with World() as world:
    world.software_clocks()
    world.init({"s1": "east", "s2": "east", "s3": "east"})
    world.start("s1", "s2", "s3")
    world.host("h", "east")
    early = until(lambda: world.now("h"), 10, "no span")[1]
    time.sleep(3)
    world.kill("h")
    time.sleep(0.4)
    world.jump("h", -300 * MS, (-300 if sys.argv[1:] == ["control"] else -200) * MS)
    world.start("h")
    until(lambda: world.doubts("h"), 10, "the freeze went unnoticed")
    why = world.cli("why", "--json", "--page", world.shm / "h.page").stdout
    start = json.loads(why)["doubtful"]["from_ns"]
verdict(start <= early, f"the window begins {(start - early) / 1e9:.1f} s after the first stamp")
