"""Right: `recover --no-host-survived` is refused while a host that can still read is heard (O12);
a host counts as rebooted only if it is too wide in each of its scopes (docs/runbook.md).

Trigger: two far sites, whose servers are all off until the hosts' spans in the cluster's scope
have just passed the refusal limit. In their sites' scopes, which were narrower, they still read.
In the control the servers return at once. A low `refuse_ms` only shortens the outage.
"""

import sys
import time

import net

with net.Net([2, 2], hosts=1, rtt_ms=40, refuse_ms=20, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.finish()
    w.off(*w.core)
    if "control" not in sys.argv:
        net.until(lambda: not any(w.now(host) for host in w.hosts), 45, "hosts still read")
    w.start(*w.core)
    waits = net.until(lambda: "new era" in (s := str(w.status().get("waits"))) and s, 15, "no wait")
    print(waits)
    net.until(lambda: all(w.now(host, "site") for host in w.hosts), 1, "no site scope is left")
    code = w.admin("recover", "--no-host-survived", "--yes", t=15)
    print(w.said)
    if code not in (0, 1):
        sys.exit(2)
    time.sleep(0.5)
    net.verdict(code == 0, f"both hosts could read in their sites' scopes; recover exited {code}")
