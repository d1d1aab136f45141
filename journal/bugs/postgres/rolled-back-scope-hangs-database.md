# A rolled-back scope hung the database

**Found by** a tester of the PostgreSQL extension, a model. After `use_scope`, `now()` and `ROLLBACK` on a cluster an hour
ahead, even `SELECT 1` hung, and ignored cancels.

**Cause.** The marks outlast a rollback, and had got the other scope's time. Early release then let out a stamp above them,
and everyone had to wait for it.

**Fix.** A scope that is not committed writes no marks, and `read_at` refuses it. The limit of 10 s is checked before a stamp
is released.

**Cost.** `read_at` can't follow `use_scope` in one transaction.

**Tests.** The case `rolled_back_scope_hangs_database`, and `tests/postgres/extension_test.py` and `release_test.py`.
