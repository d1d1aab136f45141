# A dump beside a rename has other rows

Found by a tester of the fixes to PostgreSQL and UTC, a model. `pg_dump` began while a ledger's column was renamed and its name reused. The restored
database gave [0, 0] for a snapshot of [10, 20], with no error. With a partition, the dump lacked its rows. 0.3.0 is wrong too.

**Cause.** `pg_dump` copies by the names of its snapshot, which by then mean other objects. `postgres/dump.c` compares only each table's file.

**Open; no fix has been tried.** It could also fail the dump if a ledger's schema, name or columns' names differ between the snapshot and now.

**Test.** The case `dump_beside_rename_changes_rows`, which is expected to fail.
