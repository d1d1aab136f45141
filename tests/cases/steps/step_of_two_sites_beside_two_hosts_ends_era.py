"""Right: hosts go on syncing after a correction of the servers' wall clocks (C26).
Trigger: two sites of two servers and one host each. The servers' wall clocks step forward by 2 s
together. In the control the hosts' do too."""

import sys
import time

from net import MS, Net, verdict

with Net([2, 2], hosts=1, rtt_ms=2, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    for node in w.core + (w.hosts if "control" in sys.argv else []):
        w.jump(node, wall=2000 * MS)
    time.sleep(8)
    waits = w.status().get("waits")
    verdict(waits, f"8 s after the step, the cluster waits: {bool(waits)}")
