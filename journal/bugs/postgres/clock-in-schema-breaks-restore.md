# A schema that read the clock didn't restore

Found by the tester of backup and replication, a model. A `CHECK` left the ledger empty, and a materialized view failed a restore in one transaction.

**Cause.** `now()` needed the scope, which comes late, and ended the restore.

**Fix.** A reading by a dump's script, as it loads rows or checks them, works without the scope and ends nothing. Such a script is known by
`check_function_bodies = off`, in a database that was never used. A definition that calls `txn()` or `wait_past` is not covered.

**Cost.** Such a restore needs an agent.

**Test.** The case `clock_in_schema_breaks_restore`.
