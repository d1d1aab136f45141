"""C69, C5, B1: two sites whose servers freeze together give no wrong span, if a host on no server's
machine has asked in the last 12 minutes, and its wall clock has not stepped.

Every such host makes only remote reads. The one agent is on the machine of server c1. The servers
of the neighbouring sites a and b are frozen for 0.2 s, and their wall clocks are set right. In the
control, the agent has a machine of its own."""
import sys
from time import sleep

from net import Net, verdict

with Net([3, 3, 3], hosts=[0, 0, 1], rtt_ms=40, burst=5) as n:
    n.delay["a", "b"] = n.delay["b", "a"] = 250
    n.heal()
    if "control" not in sys.argv:
        n.argv["hc1"][-1] = f"{n.M}/clocks#{n.num['c1']}"
        n.argv["hc1"][-3] = f"10.1.0.{n.ip['c1']}:0"
    n.up()
    sleep(2)
    for _ in range(4):  # a reply from site c may expose one freeze in time
        n.freeze([s for s in n.core if n.site[s] != "c"], 0.2)
        sleep(5)
        if n.bad("order"):
            break
    counts = n.finish()
    verdict(
        counts["order"],
        f"{counts['order']} reads were out of order, by up to {counts['max_order_ms']} ms, on "
        f"{sorted({e['who'] for e in n.bad('order')})}",
    )
