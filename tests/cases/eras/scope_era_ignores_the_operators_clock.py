"""Right: a new era begins above all earlier reads in each scope (C4, B1) if, as `recover` itself
says, the servers' wall clocks, "this machine's or most hosts' are right".
Trigger: all machines lose power, the servers are restored from a backup, and
all wall clocks but the operator's come back an hour slow. The operator runs `recover
--no-host-survived`. The site's time must wait as the cluster's does. All settings are the
defaults. In the control the hosts' wall clocks are right."""

import sys

from restored import play, recover

HOSTS = dict.fromkeys(["h1", "h2", "h3"], "east")
SLOW = {} if "control" in sys.argv else HOSTS
play(dict.fromkeys(["s1", "s2", "s3"], "east"), HOSTS, slow_hosts=SLOW, flags=(), then=recover)
