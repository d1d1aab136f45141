# An empty ledger lost txn, and the dump didn't restore

Found by the tester of ledgers, a model. `pg_restore` failed with "needs its column txn".

**Cause.** Dropping a column was not noted as a change of the table.

**Fix.** It is, so the command ends with the check that a restore makes. The update makes that check too.

**Cost.** None known.

**Test.** The case `empty_ledger_without_txn_breaks_restore`.
