"""Right: a host whose round trip has disproved a floor drops it until it is lowered, so its reads
stay in order from then on (B1, C15).
Trigger: a host is 20 ms each way from the servers, behind a floor of 19 ms. The way back falls to
10 ms, and then the way there rises to 30, so no round trip beats the floor any more. The host
reboots, twice. In the control only its agent restarts."""

import sys

from net import MS, Net, until, verdict

FLOOR = ["--floor", "a,b,19"]
SAVED = (19 * MS).to_bytes(8, "little")
with Net([3, 0], hosts=[1, 1], rtt_ms=40, flags=FLOOR, remote=False, burst=0, drift=0) as net:
    net.up()
    net.finish()
    near, far = net.hosts
    until(lambda: net.width(far) < 5, 10, "the floor is not in use")
    lead = 0
    net.link(net.core, [far], 0, 10000, both=False)
    until(lambda: 10 < net.width(far) < 50, 10, "the floor was not disproved")
    # A slow disk must not lose the write. An agent that never makes it is wrong, and goes on.
    until(lambda: any(SAVED in file.read_bytes() for file in net.D.glob("c/**/*.reach")), 30)
    net.link([far], net.core, 0, 30000, both=False)
    for _ in range(2):
        if "control" in sys.argv:
            net.kill(far)
        else:
            net.off(far)
            (net.M / f"{far}.page").unlink()
            net.handles.clear()
        net.start(far)
        earlier = until(lambda: net.now(far), 10, "no span")
        lead = max(lead, earlier[0] - until(lambda: net.now(near), 10, "no span")[1])
    width = net.width(far)
    verdict(lead > 0 or width < 10, f"half-width {width} ms, and {lead / MS:.1f} ms out of order")
