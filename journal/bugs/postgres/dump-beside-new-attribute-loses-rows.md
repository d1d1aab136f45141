# A dump beside ADD ATTRIBUTE didn't restore

Found by the tester of backup and replication, a model. `pg_restore` said "Too many columns", and the ledger was empty.

**Cause.** The dump had the old type, and values of the new.

**Fix.** The dump's check compares and locks every row type in a ledger's columns.

**Cost.** `ALTER TYPE` waits for a dump that has passed its check.

**Test.** The case `dump_beside_new_attribute_loses_rows`.
