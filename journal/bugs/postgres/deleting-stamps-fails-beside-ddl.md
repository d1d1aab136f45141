# Deleting stamps failed beside DDL

Found by the tester of backup and replication, a model. It failed with XX000 beside a dropped ledger, and deadlocked with `ATTACH`.

**Cause.** It opened tables that it had listed without locks, and took its own lock before theirs.

**Fix.** A table that has gone has no rows, and the ledgers' locks come first. The dump's check of rights had the first mistake too.

**Cost.** None known.

**Tests.** The cases `deleting_stamps_fails_beside_dropped_ledger`, `deleting_stamps_deadlocks_with_attach`.
