# A dump beside a rename has other rows

Found by a tester of the fixes to PostgreSQL and UTC, a model. `pg_dump` began while a ledger's column was renamed and its name reused. The restored
database gave [0, 0] for a snapshot of [10, 20], with no error. With a partition, the dump lacked its rows. 0.3.0 is wrong too.

**Cause.** `pg_dump` copies by the names of its snapshot, which by then mean other objects. `postgres/dump.c` compares only each table's file.

**Fix.** The dump fails with 40001 if a ledger's name, its schema's or a column's differs between the snapshot and now. After that check
`pg_dump`'s own locks keep the names of tables and columns. A schema is renamed without any lock, at any point of a dump, so the check takes one for which the rename waits.

**Rejected.** Having a schema's rename lock its ledgers would stop their writers behind a dump.

**Cost.** Such a dump must be run again, even if it leaves the renamed ledger out.

**Left.** Two schemas that swap names twice in one dump, before the check, go unseen. A dump of single tables runs no check, and has no stamps either.

**Tests.** The case `dump_beside_rename_changes_rows`, and `tests/postgres/restore_test.py` for swapped tables, columns and schemas.
