"""Right: once no fault has been in force for 3 s, every read succeeds (C7, docs/guarantees.md).
Trigger: all servers reboot, and so does a host in a site with none. The handback takes most of the
3 s, and the host then holds its first span back. `control` restarts the servers with no reboot."""
import sys
import time
from time import sleep

from net import Net, until, verdict

with Net([3, 3, 0], hosts=[2, 1, 1], rtt_ms=6, burst=1, remote=False) as w:
    w.up()
    took = []
    for _ in range(5):
        w.off("hc1")
        (w.kill if "control" in sys.argv else w.off)(*w.core)
        sleep(2)
        w.start(*w.core, "hc1")
        began = time.monotonic()
        until(lambda: w.now("hc1"), 10)
        took.append(round(time.monotonic() - began, 2))
        sleep(3)
    verdict(False, f"seconds until the host's first read: {took}", late=max(took) > 3.1)
