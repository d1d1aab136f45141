# `recover` on a removed server evicted the cluster

Found by a tester of the quorum, a model. A server that was replaced while it was stopped came back, and never learned
that it was removed. `status` prescribed `recover`, whose history then prevailed over three healthy servers.

**Cause.** That of [recover with half loses change](recover-with-half-loses-change.md): it ignored the steerer
that wrote to it.

**Fix.** The rule of [recover with half loses change](recover-with-half-loses-change.md).

**Cost.** None.

**Tests.** The case `recover_on_removed_server_ousts_cluster`.
