# A restore that lacked the gaps answered for discarded times

Found by the tester of backup and replication, a model. With only the right that the manual named, a discarded time gave [20] for [10, 20].

**Cause.** The stamps came without the gaps, and nothing showed that any were due.

**Fix.** A marker among the stamps says that the gaps and a manifest are due. If either is missing, the first use refuses the whole past. The manual
names all the rights. See [the decision](../../copies-of-a-database.md).

**Cost.** A dump reads every ledger twice.

**Test.** The case `restore_with_the_stated_right_loses_gaps`.
