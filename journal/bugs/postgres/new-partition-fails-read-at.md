# A new partition failed `read_at` beside a subscription without tables

Found by a tester of the fixes to PostgreSQL, a model. While partitions were being made, 38 of 1,633 calls were refused as if the database subscribed to the stamps. No release had this.

**Cause.** [The search for an unguarded table](dormant-subscription-changes-snapshot.md) listed the ledgers and then the tables, so a partition that came in between looked like no ledger.

**Fix.** It looks at such a table's triggers once more.

**Test.** The case `new_partition_fails_read_at`.
