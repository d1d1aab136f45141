# Removing a lost server let an upgrade take one of the last two

Found by a tester of the chart, a model. On three nodes, one was lost, and the operator removed its server as the manual says. The waiting pod was then
replaced, and two hosts were too few to give it the time back. In `helm_removed_pod_takes_members_node` it found no node at all.

**Cause.** `member wait-to-stop` asked whether the others were ready, and not whether they were a majority.

**Fix.** Neither of two servers may stop.

**Cost.** A cluster that is meant to have two needs the manual's command for stopping several servers in each rollout.

**Tests.** Those two cases, and `Stopping.NeitherOfTwo*`.
