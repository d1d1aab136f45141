# A dump beside `COPY FREEZE` restored to an unusable database

Found by a tester of the fixes to subscribers and dumps, a model. `pg_dump` began while an empty partition was truncated and loaded. The restored database refused its first use, since those rows lacked their stamp.

**Cause.** Frozen rows show to an older snapshot, but their stamp doesn't. The dump looked only for rows that vanish.

**Fix.** It also fails if a table with a new file shows rows without stamps, or if a new ledger has the name of an older table.

**Tests.** The case `dump_beside_copy_freeze_is_unusable`, and `tests/postgres/restore_test.py`.
