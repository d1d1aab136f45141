"""Right: `recover --no-host-survived` is refused if a host with a readable span is heard (O12).

Trigger: a site's servers are lost for good, and the other site's reboot at the same moment. The
first site's hosts run on, and ask those for the time several times a second. In the control they
have had 3 s to move to the other site before it reboots.
"""

import sys
import time

import net

with net.Net([2, 3], hosts=[2, 0], remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.off("a1", "a2")
    time.sleep(3 if "control" in sys.argv else 0)
    w.off("b1", "b2", "b3")
    w.start("b1", "b2", "b3")
    time.sleep(8)
    net.until(lambda: all(w.now(host) for host in w.hosts), 1, "the hosts can't read")
    code = w.admin("recover", "--no-host-survived", "--yes", t=25)
    if code not in (0, 1):
        sys.exit(2)
    net.verdict(code == 0, f"both hosts could read, and recover exited {code}")
