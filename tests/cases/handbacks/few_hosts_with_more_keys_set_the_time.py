"""C40, B1, N7: hosts that are wrong alike can't set the servers' time while they are under half of
those that the servers hear, and none is in the servers' site.

Site a has the servers and 40 hosts. Sites b and c have eight hosts each, and every site has its key
from `init`. The servers reboot, and meanwhile those 16 hosts are frozen for 200 ms. Their reads are
not judged. One more host of a has no agent running, and shows the right time. In the control, all
16 are in site b, and so have one key."""
import sys
from time import sleep

from net import Net, until, verdict

hosts = [41, 16, 0] if "control" in sys.argv else [41, 8, 8]
with Net([3, 0, 0], hosts=hosts, burst=5, remote=False, direct=True) as n:
    n.up()
    frozen = [h for h in n.hosts if n.site[h] != "a"]
    sound = [h for h in n.hosts[1:] if h not in frozen]
    for host in frozen:
        n.mute(host, 1)
    n.mute = lambda *_: None
    n.kill("ha1")
    n.off(*n.core)
    n.freeze(frozen, 0.2, wall_set_right=False)
    n.start(*n.core)
    until(n.whole, 20, "the servers got no time")
    sleep(4)
    counts = n.finish()
    verdict(
        counts["order"],
        (
            f"{counts['order']} reads of sound hosts were out of order, by up to "
            f"{counts['max_order_ms']} ms. {sum(n.doubts(h) > 0 for h in sound)} of {len(sound)} "
            "report a jump that they never had"
        ),
    )
