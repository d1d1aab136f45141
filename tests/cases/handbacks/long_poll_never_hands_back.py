"""Right: after every server reboots, three hosts that kept the time give it back, and the cluster
returns by itself (C37, C40; docs/guarantees.md "Further promises"). Trigger: poll_ms = 15000 (the
range is 1 to 60000), with three sound hosts whose rounds are not in step. They get six polls to do
it. The control has the default poll."""
import os
import time
from time import sleep

from net import Net, sys, until, verdict

control = "control" in sys.argv
poll = int(os.environ.get("POLL_MS", 15000))
with Net([3], hosts=int(os.environ.get("HOSTS", 3)), remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    if not control and w.admin("settings", "set", "--poll-ms", poll):
        print("could not set the scene:", w.said)
        sys.exit(2)
    # hosts start at different times
    for h in w.hosts:
        w.kill(h)
        w.start(h)
        sleep(min(poll / 1000, 9) / len(w.hosts) if not control else 0.3)
    until(lambda: all(w.width(h) < 5 for h in w.hosts), 20, "hosts are not healthy")
    w.off(*w.core)
    w.start(*w.core)
    began = time.monotonic()
    back = until(lambda: w.whole() or sleep(0.4), float(os.environ.get("WAIT_S", 90)))
    took = time.monotonic() - began
    if not back:
        print(w.cli("status").stdout, "half-widths of the hosts:", {h: w.width(h) for h in w.hosts})
    verdict(
        not back,
        (
            f"the servers had the time back after {took:.1f} s"
            if back
            else (
                f"after {took:.0f} s the servers still have no time, though {len(w.hosts)} sound"
                " hosts that can read keep asking them"
            )
        ),
    )
