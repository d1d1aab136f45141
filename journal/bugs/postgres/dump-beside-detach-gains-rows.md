# A dump beside a partition's detach gained rows

Found by the extension's fixer, a model, while following a tester's lead about `DROP SCHEMA`. Between a dump's snapshot and its locks, an empty partition was detached, and swapped names with a table
that had copies of another ledger's rows. The dump exited 0, and a snapshot of [] came back as [10].

**Cause.** The dump's check looked only at the tables that are ledgers now. An empty one may leave without a discard, and is still restored as a part of its ledger.

**Fix.** The dump also fails with 40001 if a table that its snapshot has in a ledger has left it, and was dropped, renamed or given a new file.

**Cost.** Such a dump must be run again, even if it leaves that table out.

**Tests.** The case `dump_beside_detach_gains_rows`, and `test_a_dump_fails_if_a_table_has_left_its_ledger_and_then_changed` in `restore_test.py`.

## Leads that showed no bug of the extension's

| tried | result |
| --- | --- |
| Between snapshot and locks, on a primary and a standby: `DROP SCHEMA` of a ledger, with its name reused or not, and dropping and making the extension | Each dump failed |
| There too: a discard, then a delete or a rewrite, then `VACUUM FULL` or `FREEZE` of the ledger, the gaps or the database | Each dump failed. A standby often cancelled the snapshot first |
| A schema's name goes to another during a dump with `-n` or `-t` | The dump exits 0 without the rows, exactly as for plain tables on a server without the extension. No code of the extension's runs in it. With `-t 'spanclock.*'` the rename waits. Naming only `spanclock.commits` brings stamps without gaps, which no check could make safe |
| The restore in `tests/record/dumps.py` that failed on `CLUSTER ON` | It is `pg_dump`'s own race. Without the extension, `DROP INDEX` of a clustered index after the snapshot gives a dump with an empty definition, and the same error in `pg_restore` |
