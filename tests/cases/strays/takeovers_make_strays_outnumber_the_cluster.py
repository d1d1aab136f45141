"""Right: hosts that heard of a change stay with the cluster, and not with strays that have made
fewer changes (C36, C7).
Trigger: all three servers are replaced, which takes twelve changes. The old ones run again on old
disks, in a cut. They have 20 takeovers, and then one `settings set` reaches them. The cut heals
for h1, whose seeds still name them.
In the control they have no takeovers."""

import sys

from replaced import judge_a_host_that_meets_strays

judge_a_host_that_meets_strays(takeovers=0 if "control" in sys.argv else 20, changes=1)
