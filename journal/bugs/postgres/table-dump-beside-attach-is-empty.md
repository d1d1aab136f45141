# A dump of one table beside an ATTACH was empty

**Found by** the author of [an earlier fix](dump-beside-attach-loses-rows.md), a model, by reading. `pg_dump -t` began
while the table was being attached to a ledger, or made one. It exited 0 with none of 1,000 rows. For `make_ledger`, 0.3.0 did so too.

**Cause.** Both rewrote the table as `ALTER TABLE` does, which hides all rows from older snapshots. The check of whole dumps
never runs for one table, and no reader has to load the extension.

**Fix.** Joining a ledger hides no row. `make_ledger` adds `txn` with a constant default, which rewrites nothing. `ATTACH`
copies every version that a transaction can still see, with its visibility, and gives the old ones the new number
(`renumber.c`). An older reader finds no stamp for that, so [its snapshot stays](attach-changes-snapshot.md). A whole dump now also fails if it
missed a discard, since a partition that was detached and emptied is no ledger by the time of the check.

**Rejected.** Overwriting the old versions in place would outlast a rollback. `VACUUM FULL`'s own copy holds each old
version in memory until it meets the next, which after the manual's `UPDATE` is the whole table.

**Cost.** The copy holds the old versions too, until the next vacuum. Such a dump has the new number in `txn`, unless the old one was 0.

**Tests.** The case `table_dump_beside_attach_is_empty`, and `tests/postgres/restore_test.py`.
