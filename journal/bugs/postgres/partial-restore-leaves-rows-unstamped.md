# One ledger's dump left its rows without stamps

**Found by** a tester of the PostgreSQL extension, a model. Restored into a new database, the rows were in no snapshot. Later
they took the stamps of unrelated commits, one by one.

**Cause.** "Never used" was taken for "a whole dump".

**Fix.** [A restore ends once](restored-database-takes-old-numbers.md), and the first use fails with 55000 unless each
row of each ledger has its stamp.

**Cost.** The first use after a restore reads every ledger.

**Tests.** The case `partial_restore_leaves_rows_unstamped`, and `tests/postgres/restore_test.py`, which also follows the
remedy.
