# The example's shard said `committed` before the stamp was past

Found by a tester of applications, a model. A link broke in a transfer's second phase, and the client's next read, at a narrower host, lacked the transfer in 20 of 20 tries.

**Cause.** Only the participants made the commit wait, and the coordinator answered without them. The judge of the shards' record files `committed` under errors, since it has no balances, so no test saw it.

**Fix.** The coordinator makes the wait too before it gives that answer. It costs nothing unless a link breaks.

**Test.** The case `shard_says_committed_before_the_stamp_is_past`.
