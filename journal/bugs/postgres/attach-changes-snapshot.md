# The manual's ATTACH changed a snapshot

**Found by** a tester of the PostgreSQL extension, a model. In one `REPEATABLE READ` transaction, a time gave [10] and then
[10, 777].

**Cause.** An old snapshot sees the new partition, but its rows as they were before the `UPDATE` that renumbered them, with
numbers that have old stamps.

**Fix.** Rows that join a ledger carry this transaction's number, dead versions included. If only dead versions don't,
`rows.c` rewrites the table, which older transactions then saw as empty. [That lost rows](table-dump-beside-attach-is-empty.md),
so it now renumbers the dead versions.

**What failed.** Waiting for readers can't help, since a snapshot taken just before the commit sees the old versions too.
Rewriting by `ALTER COLUMN ... TYPE` fails if a view uses `txn`.

**Cost.** `ATTACH` copies the table and rebuilds its indexes.

**Tests.** The case `attach_changes_snapshot`, and `tests/postgres/ddl_test.py`.
