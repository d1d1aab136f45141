# Rows of a rolled-back migration crashed the server

Found by the tester of ledgers, a model. `ATTACH PARTITION` or `make_ledger` killed the backend, for any table's owner.

**Cause.** The search for old numbers took every version of a row apart with today's columns. A version from an aborted transaction can have others,
so an integer was read as a length.

**Fix.** No value is read from a version that was rolled back. By reading, the check for any rows had the same mistake in the middle of a rewriting
`ALTER TABLE`, so it now reads no values.

**Cost.** None known.

**Tests.** The cases `second_try_at_attach_crashes_server`, `make_ledger_after_rolled_back_migration_crashes_server`.
A test in `ddl_test.py` has the rewrite, which crashed 0.5.0 too.
