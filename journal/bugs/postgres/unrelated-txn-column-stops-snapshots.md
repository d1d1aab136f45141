# An unrelated column named txn stopped all snapshots

Found by the tester of the extension's version 4, a model. A database subscribed to a table with `txn text`, and `read_at` was refused. No release has it.

**Cause.** The guard against [a publisher's numbers without their stamps](restored-publication-lacks-stamps.md) went by the column's name alone.

**Fix.** The column must hold numbers. The update warns of each such table, and the error says to rename the column.

**Cost.** A `txn` column that holds no numbers is no longer guarded. Not measured.

**Left.** An unrelated `txn bigint` is still refused (the open case `unrelated_txn_numbers_stop_snapshots`). A subscriber can't tell it from a ledger's copy whose publication has lost the stamps.

**Test.** The case `unrelated_txn_column_stops_snapshots`.
