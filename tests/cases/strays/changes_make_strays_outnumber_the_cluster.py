"""Right: a host that heard of a change stays with the cluster, and not with strays (C36, C7).
Trigger: all three servers are replaced, which takes twelve changes. The old ones run again on old
disks, in a cut, and thirty `settings set` reach them. The cut heals for h1, whose seeds still
name them. In the control only one does."""

import sys

from replaced import judge_a_host_that_meets_strays

judge_a_host_that_meets_strays(takeovers=0, changes=1 if "control" in sys.argv else 30)
