# A broken link left half of a transfer in the example's ledger

Found by a reviewer, a model, before any release had the example; its README had warned of it. Connections between two shards of `examples/shards` broke at one message in five. After 40 breaks the balances added up to -7,826.

**Cause.** A shard freed its account when the coordinator's connection closed. The other shard may have committed by then.

**Rule.** A shard that has prepared keeps its account locked until it knows the outcome, and asks the coordinator for it. The coordinator's first decision stands, and a question about an undecided transfer aborts it.

**Rejected.** The coordinator could send its decision again. But then a lock would outlive its connection and its thread, and an abort could overtake a late prepare.

**Cost.** 60 lines in the example, and one entry of memory for each transfer across regions. Such a transfer took 65 ms before and after. An account stays locked for as long as its coordinator can't be reached.

**Test.** `local_commits_invert_a_global_history`.
