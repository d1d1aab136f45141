# A parallel restore deadlocked

**Found by** a tester of the PostgreSQL extension, a model. `pg_restore -j` of a ledger with two levels of partitions failed
in 3 of 30 runs.

**Cause.** Each `CREATE TRIGGER` made the guard remake all triggers below it, and lock the partitions in the catalog's
physical order.

**Fix.** [Judge objects by id](ddl-slips-past-guards.md). A table that is right already is neither locked nor touched.

**Tests.** The case `parallel_restore_deadlocks`.
