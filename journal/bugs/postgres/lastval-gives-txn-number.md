# lastval() gave the transaction's number

**Found by** a tester of the PostgreSQL extension, a model. After an insert of the row with id 501, it gave 2, which was
another row's id.

**Cause.** `spanclock.txn()` drew from a sequence, which always sets `lastval`.

**Fix.** [No sequence](clean-restore-stops-commits.md).

**Tests.** The case `lastval_gives_txn_number`, and `tests/postgres/extension_test.py`.
