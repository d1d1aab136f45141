"""Right: once the operator has corrected a site's coordinates, the floor that they give is used,
and the hosts are as narrow as `status` says that the geography allows (B2, C10, O9).

Trigger: `init` got a wrong longitude, so a round trip disproved the floor and the servers raised
their alarm. The operator follows the runbook, and corrects it with `settings set --place`. In the
control the first longitude is wrong too, but gives a floor that is too low, and no alarm.
"""

import sys

from net import Net, sleep, until, verdict

control = sys.argv[1:] == ["control"]
RIGHT = "b,0,24.4"  # 9 ms of light from site a
wrong = "b,0,2.44" if control else "b,0,124.4"
flags = ["--place", "a,0,0", "--place", wrong]

with Net([3, 3], hosts=1, rtt_ms=24, flags=flags, burst=2, remote=False) as net:
    net.up(2)
    if not control:
        until(lambda: net.events("alarm"), 10, "the wrong floor raised no alarm")
    print("with the wrong longitude:", net.widths())
    if net.admin("settings", "set", "--place", RIGHT) != 0:
        print("could not set the scene:", net.said)
        sys.exit(2)
    sleep(3)
    narrow = until(lambda: max(net.widths().values()) < 5, 40)
    allowed = net.status()["links"][0]["least_half_width_ns"] / 1e6
    verdict(
        False,
        f"half-widths after the correction: {net.widths()} ms; `status` allows {allowed:.2f} ms",
        late=not narrow,
    )
