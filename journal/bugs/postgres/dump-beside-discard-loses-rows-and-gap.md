# A dump beside a discard had neither the rows nor the gap

Found by a tester of PostgreSQL, a model. `pg_dump` began while a discard was emptying a partition. One time gave [10, 20], and [20] from the dump. 0.3.0 did so too.

**Cause.** The dump saw the gaps as of its snapshot, but the partition's new, empty file.

**Fix.** A dump fails with 40001 if there is a discard that its snapshot doesn't see.

**Cost.** Such a dump must be run again.

**Tests.** The case `dump_beside_discard_loses_rows_and_gap`, and `tests/postgres/restore_test.py`.
