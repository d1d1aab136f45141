# A dump beside an ATTACH lost the rows

**Found by** a tester of these fixes, a model. `pg_dump` began during the manual's `UPDATE` and `ATTACH`, exited 0, and had 0
of that table's 1,000 rows. The same goes for `make_ledger`, and a rewrite after a discard.

**Cause.** `pg_dump` takes its snapshot before its locks, and a rewritten table looks empty to an older snapshot. For
`ATTACH` that came with [its own fix](attach-changes-snapshot.md).

**Fix.** The dump's filter fails if a ledger's table has another file than the dump's snapshot shows, and has rows of which
the dump sees none.

**Cost.** Such a dump must be run again. `ATTACH` and `make_ledger` [no longer hide rows](table-dump-beside-attach-is-empty.md).

**Tests.** The case `dump_beside_attach_loses_rows`, and `tests/postgres/restore_test.py`.
