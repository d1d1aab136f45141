# A ledger in a new schema took an old table's name unnoticed by a dump

A lead from a tester of clients and connectors, a model, by reading. Between a dump's snapshot and its locks, a schema was dropped and made again, with a ledger of an old table's name. The dump's check let that pass.

**Cause.** It looked for the old name in the new schema, by id, but `pg_dump` copies by names.

**Fix.** It looks in the schema that had that name in the snapshot.

**Test.** `test_a_dump_fails_if_a_new_schema_s_ledger_takes_an_old_name` in `restore_test.py`.
