"""Right: while the agent runs, a step back of the wall clock refuses no read (docs/clocks.md).
Trigger: `poll_ms` is 2000, and a program reads without a pause while the clock steps back by 5 ms,
20 times. The control has the default poll."""

import random
import signal
import sys
import time

from world import MS, World, raw, until, verdict

with World() as world:
    world.software_clocks()
    poll_ms = 200 if sys.argv[1:] == ["control"] else 2000
    world.init({"s1": "east", "s2": "east", "s3": "east"}, "--poll-ms", poll_ms)
    world.start("s1", "s2", "s3")
    world.host("h", "east")
    until(lambda: world.now("h"), 15, "no span")
    time.sleep(3)
    refusals = 0
    for _ in range(20):
        time.sleep(random.uniform(0.2, 1.1))
        world.jump("h", wall=-5 * MS)
        world.signal(signal.SIGHUP, "h")  # the kernel wakes it at a step of the real clock
        end = raw() + 20 * MS
        while (span := world.now("h")) and raw() < end:
            pass
        refusals += not span
verdict(refusals > 0, f"a read was refused after {refusals} of 20 steps")
