"""Right: a new era begins above all earlier reads (C4, B1), even if the servers' wall clocks have
gone back, as long as "the operator's or half of the hosts' clocks show it" (docs/guarantees.md).
Trigger: all machines lose power, and the servers are restored from a backup. Their wall clocks, and
those of three hosts of six, come back an hour slow. No operator acts. In the control two hosts are
slow."""

import sys

from restored import play

HOSTS = dict.fromkeys(["h1", "h2", "h3", "h4", "h5", "h6"], "east")
SLOW = list(HOSTS)[: 2 if "control" in sys.argv else 3]
play(dict.fromkeys(["s1", "s2", "s3"], "east"), HOSTS, slow_hosts=SLOW)
