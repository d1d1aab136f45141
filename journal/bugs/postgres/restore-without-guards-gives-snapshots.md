# A restore that stopped before the triggers passed for whole

Found by the tester of clients and connectors, a model. `pg_restore -e` stopped at an index. A snapshot gave [10], and [20] after an `UPDATE`. 0.5.0 does the same.

**Cause.** The first use compared a table's rows with the dump's, but didn't ask whether it was a ledger again.

**Fix.** If it isn't, the first use warns, and the whole past is refused. A subscriber to the stamps is left out, since it may keep the rows in plain tables, and has that gap anyway.

**Rejected.** Failing the first use. That would stop all stamped commits where someone has restored the rows into a plain table on purpose.

**Cost.** Such a restore gives no past snapshots, even if its rows are whole. The time of the check was not measured.

**Left.** The table stays a plain one, and nothing guards its later rows.

**Test.** The case `restore_without_guards_gives_snapshots`.
