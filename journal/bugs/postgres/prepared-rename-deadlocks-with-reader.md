# A two-phase rename of a schema deadlocked with a snapshot

Found by a tester of the fixes to PostgreSQL, a model. A transaction wrote to a ledger, renamed its schema and proposed. A `read_at` before its `PREPARE TRANSACTION` failed with 40P01. No release had this.

**Cause.** The reader held the gaps while it waited for the floor, and [the `PREPARE` then wanted them](new-standby-lacks-renames-lock.md).

**Fix.** Such a transaction takes that lock in `propose`, before it has a floor.

**Cost.** Snapshots of earlier times wait for it from then on too.

**Test.** The case `prepared_rename_deadlocks_with_reader`.
