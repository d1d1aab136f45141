"""Right: when all servers' wall clocks step, three hosts that kept the time give it back within
about 3 s (C26, C37, C40), however many other hosts have lost it.

Trigger: a bad NTP source steps the wall clocks of the servers and of 110 hosts by 2 s. Three hosts
don't follow it. In the control only 10 hosts are stepped, and the other 100 are stopped.
"""

import sys
import time

import net

with net.Net([3], hosts=113, remote=False, burst=0, drift=0.3, direct=True) as w:
    w.up()
    w.finish()
    sound, stepped = w.hosts[:3], w.hosts[3:]
    if "control" in sys.argv:
        w.kill(*stepped[10:])
    for node in w.servers + stepped:
        w.jump(node, wall=2000 * net.MS)
    began = time.monotonic()
    time.sleep(1)
    net.until(lambda: all(w.now(host) for host in sound), 1, "the three can't read")
    net.until(lambda: w.now(stepped[0]) and not w.status().get("waits"), 30)
    took = time.monotonic() - began
    waits = [wait["why"] for wait in w.status().get("waits", [])]
    net.verdict(
        False, f"after {took:.0f} s the cluster waits for {waits or 'nothing'}", late=took > 8
    )
