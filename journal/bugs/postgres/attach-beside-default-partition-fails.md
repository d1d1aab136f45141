# ATTACH failed beside a default partition

Found by the tester who tried other projects' bug reports, a model. 16 to 20 of 20 failed beside readers of 0.3 ms.

**Cause.** It locked the parent after the default partition, and readers do the opposite.

**Fix.** Where there is a default partition, the parent is locked first. Then 0 of 20 failed.

**Cost.** There the ledger is also locked while the rows are checked.

**Test.** The case `attach_beside_default_partition_fails`.
