# The namespace of a cluster without a majority could not be deleted

Found by a tester of the last fixes to the commands and the chart, a model. Two of three nodes were gone, and the last server waited for its seat's sake, with a week of grace.

**Cause.** Only a ready server believed that nobody stays, since the name of the servers that stay is also empty while none is ready.

**Fix.** That condition is gone. [The agents' name](helm-rollout-taken-for-deletion.md) now tells an outage from a deletion.

**Cost.** If the chart's agents run on no node, a server that isn't ready keeps its seat for only 30 s.

**Test.** The case `helm_broken_namespace_never_goes`.
