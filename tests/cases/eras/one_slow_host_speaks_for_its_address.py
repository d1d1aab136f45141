"""Right: a new era begins above all earlier reads (C4, B1), even if the servers' wall clocks have
gone back, as long as "half of the hosts' clocks show it" (docs/guarantees.md).
Trigger: all machines lose power, the servers are restored from a backup, and their wall clocks come
back an hour slow. So does that of one host of five. All five reach the servers from one address, as
through a NAT. No operator acts. In the control each has an address of its own."""

import sys

from restored import play
from world import World

SERVERS = dict.fromkeys(["s1", "s2", "s3"], "east")
HOSTS = {f"h{n}": "east" for n in range(5)}
start = World.start


def start_at_one_address(w, *names):
    for name in HOSTS.keys() & names:
        w.argv[name][w.argv[name].index("--listen") + 1] = f"{w.real}.200:0"
    start(w, *names)


if "control" not in sys.argv:
    World.start = start_at_one_address
play(SERVERS, HOSTS, slow_hosts=["h0"], seconds=30)
