"""Right: a floor that a round trip disproved is tried again after a change of floors
(docs/guarantees.md), so a host is under 5 ms soon after the operator has corrected it (B2, C7).

Trigger: the floor to a site of hosts was first too high, so its host disproved it. In the control
it was first too low.
"""

import sys

from net import Net, sleep, until, verdict

control = sys.argv[1:] == ["control"]
flags = ["--floor", "a,b,1" if control else "a,b,30"]

with Net([3, 0], hosts=1, rtt_ms=14, flags=flags, burst=2, remote=False) as net:
    net.up(2)
    print("with the wrong floor:", net.widths())
    if net.admin("settings", "set", "--floor", "a,b,6.5") != 0:
        print("could not set the scene:", net.said)
        sys.exit(2)
    sleep(3)
    narrow = until(lambda: net.width("hb1") < 5, 30)
    verdict(
        False, f"the host's half-width after the correction: {net.width('hb1')} ms", late=not narrow
    )
