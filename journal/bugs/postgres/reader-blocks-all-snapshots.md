# A role with no grants stopped all snapshots

**Found by** a tester of the PostgreSQL extension, a model. It prepared an `INSERT` without running it, proposed, prepared
its transaction and left.

**Cause.** A lock was taken as proof of a write, but parsing takes the lock and checks no right.

**Fix.** A proposal holds up snapshots if the transaction has run a write, or has locked a table that it may write to.

**What failed.** Rights alone miss a write through another role's function.

**Tests.** The case `reader_blocks_all_snapshots`, and `tests/postgres/rights_test.py`.
