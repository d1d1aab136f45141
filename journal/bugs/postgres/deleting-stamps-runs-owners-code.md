# Deleting a stamp ran an owner's code as the superuser

**Found by** a tester of the PostgreSQL extension, a model. A superuser deleted an unused stamp, and a function in an owner's
index ran as postgres.

**Cause.** The check planned a query on each ledger, and planning folds the constants in index expressions.

**Fix.** [No borrowed rights](definer-trigger-gives-rights.md). `rows.c` scans the tables itself.

**Tests.** The case `deleting_stamps_runs_owners_code`, and `tests/postgres/rights_test.py`.
