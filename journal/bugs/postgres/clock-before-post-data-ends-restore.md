# Reading the clock ended a subscriber's restore before its triggers came

Found by a tester of the fixes to PostgreSQL, a model. A subscriber was seeded with `--section=pre-data`, its first copy, and then `--section=post-data`. One `now()` before the last step made that fail.

**Cause.** [A fix](subscribers-failover-blocks-reopening.md) kept the restore open only in a database that has ledgers, and there are none until the triggers come. It also read all triggers for each `now()`.

**Fix.** That condition is undone.

**Test.** The case `clock_before_post_data_ends_restore`.
