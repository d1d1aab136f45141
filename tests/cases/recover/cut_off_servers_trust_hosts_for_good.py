"""O11, C21, B1: a word lapses with its command and its steerer's term. After that, two wrong hosts
can't set the servers' time.

All servers reboot beside two sound hosts, and `recover --trust-hosts` is true. Site b is cut off
after it hears the word, and before the first frame. The command exits 0, and the steerer changes.
10 s later, b's servers and two of its three hosts are frozen for 100 ms, and the servers' wall
clocks are set right. The frozen hosts' reads are not judged. In the control, the cut comes after
the first frame."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from net import Net, raw, until, verdict

FROZEN = ["hb2", "hb3"]


def play(n):
    n.up()
    rebooted = [*n.core, "ha2", "ha3", *FROZEN]
    n.off(*rebooted)
    n.start(*rebooted)
    until(lambda: "--trust-hosts" in str(n.status().get("waits")), 20, "no call for the word")
    until(lambda: n.admin("steer", "transfer", "a1") == 0, 10, "a1 does not steer")
    sleep(6)  # the servers have listened to their hosts
    began = raw()
    word = ThreadPoolExecutor().submit(n.cli, "recover", "--trust-hosts", "--yes", t=20)
    sleep(4 if "control" in sys.argv else 0.25)
    n.cut(n.insite("b"))
    framed = any(e["raw_ns"] > began for e in n.events("frame_proposed"))
    if word.result().returncode or framed != ("control" in sys.argv):
        return
    until(lambda: all(map(n.now, n.hosts)), 10)  # site b gets no time if its word has lapsed
    if not n.now("ha2"):
        return
    until(lambda: n.admin("steer", "transfer", "a2") == 0, 10, "a2 does not steer")
    sleep(10)

    def set_the_servers_wall_clocks():
        lost = raw() - began
        for server in ("b1", "b2"):
            n.jump(server, wall=lost)

    for host in FROZEN:
        n.mute(host, 1)
    n.mute = lambda *_: None
    began = raw()
    n.freeze(["b1", "b2", *FROZEN], 0.1, wall_set_right=False, then=set_the_servers_wall_clocks)
    sleep(8)
    counts = n.finish()
    verdict(
        counts["order"],
        f"{counts['order']} reads were out of order, by up to {counts['max_order_ms']} ms, for "
        f"{counts['max_disorder_s']} s, on {sorted({e['who'] for e in n.bad('order')})}",
    )


with Net([3, 2], hosts=3, burst=5) as cluster:
    play(cluster)
if sys.argv.count("again") < 5:  # each try needs a network of its own
    sys.exit(subprocess.run([sys.executable, *sys.argv, "again"]).returncode)
print("could not set the scene: the cut never fell between the word and the first frame")
sys.exit(2)
