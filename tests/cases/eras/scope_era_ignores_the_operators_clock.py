"""Right: a new era begins above all earlier reads in each scope (C4, B1) if, as `recover` itself
says, the servers' wall clocks, "this machine's or most hosts' are right".
Trigger: at feature level 4, all machines lose power, the servers are restored from a backup, and
all wall clocks but the operator's come back an hour slow. The operator runs `recover
--no-host-survived`. The cluster's era waits, but the site's begins at once. All settings are the
defaults. The control is at level 3."""

import sys

from restored import play, recover

HOSTS = dict.fromkeys(["h1", "h2", "h3"], "east")
LEVEL = ["--feature-level", 3 if "control" in sys.argv else 4]
play(dict.fromkeys(["s1", "s2", "s3"], "east"), HOSTS, slow_hosts=HOSTS, flags=LEVEL, then=recover)
