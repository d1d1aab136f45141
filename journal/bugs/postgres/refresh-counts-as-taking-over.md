# A refresh counted as taking over

Found by a tester of the fixes to PostgreSQL, a model. A session that read the clock just as a refresh gave a subscription its tables ended the subscriber's restore. No release had this rule.

**Cause.** [The two look-ups](upgraded-subscriber-gives-snapshots.md), for the stamps and for a subscription without tables, could fall on either side of that commit.

**Fix.** They share one snapshot.

**Test.** The case `refresh_counts_as_taking_over`. Unlike the tester's, its subscriber has a ledger.
