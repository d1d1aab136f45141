"""Right: reads are in order, however late or often packets are delivered (B1, C1).
Trigger: a host's address is on a Linux bridge with default settings, 3 ms from its servers. Its
gateway has a virtual Ethernet address from which it never sends, so the bridge floods each request
to all its ports. One of those leads to a guest, and has a queue of a few milliseconds while a file
is copied there. No clock has a fault. In the control the gateway sends from the address that it
gives."""

import json
import sys
import time

from sandbox import now, ready, sh
from lan import agent_on, cluster, machine
from bridged import bridged_machine, copy_to_guest

cluster(3)
machine(10)
bridged_machine(20, lan=1, delay_s=0.003, queue_ms=6, virtual_gateway=sys.argv[1:] != ["control"])
near, far = agent_on(10)[1], agent_on(20)[1]
if not ready(near) or not ready(far):
    print("could not set the scene")
    sys.exit(2)
copy_to_guest(20)

pairs, wrong, end = 0, [], time.monotonic() + 20
while time.monotonic() < end:
    (error, floor, _), (far_error, earliest, latest) = now(near), now(far)
    if not error and not far_error:
        pairs += 1
        wrong += [(floor - latest, earliest, latest)] * (floor > latest)
    time.sleep(0.002)
listed = sh("spanclock doubtful --host h --page /run/t/page20").stdout.splitlines()
listed = [json.loads(line) for line in listed if line.startswith("{")]
clear = [(one["from_ns"], one["to_ns"]) for one in listed if one["kind"] == "clear"]
cleared = sum(any(a <= low and high <= b for a, b in clear) for _, low, high in wrong)
print(
    f"{len(wrong)} of {pairs} reads on the bridged host lay wholly below an earlier one elsewhere, "
    f"by up to {max(wrong, default=[0])[0] / 1e6:.2f} ms; `doubtful` lists {cleared} as clear; "
    + sh("spanclock health --page /run/t/page20").stdout.strip()
)
sys.exit(1 if wrong else 0)
