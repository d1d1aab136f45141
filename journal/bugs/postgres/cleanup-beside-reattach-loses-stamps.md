# Stamps were deleted while their rows were attached again

Found by a tester of clients and connectors, a model. One transaction attached an archived partition again, after a discard, while another deleted its unused stamps. Both committed. The ledger
held [1, 2], and every new snapshot showed [2]. 0.3.0 does so too.

**Cause.** Each checked what was committed, and so missed the other.

**Fix.** Before its check, each takes a lock that conflicts with the other kind's, and keeps it to its end. The second then fails.

**Cost.** Such a transaction waits for an open one of the other kind. So does a restore that makes a ledger's triggers.

**Test.** The case `cleanup_beside_reattach_loses_stamps`. Unlike the tester's, it tries both orders.
