# A refused restore stopped all commits

**Found by** a tester of the PostgreSQL extension, a model. After `pg_restore --clean`, 1000 of the next 1000 commits failed
with 23505.

**Cause.** Its `setval` went through and took the numbers back. Nothing can guard `setval`. It also added a second row to
`timescale`.

**Fix.** No sequence. A transaction's number is a base plus its 64-bit id, and the first use sets the base to the highest
restored number. A unique index keeps `timescale` to one row. The sequence stays, unused, because older dumps set it.

**Cost.** Numbers have larger holes. Each stamped transaction reads one more page of shared memory.

**Tests.** The case `clean_restore_stops_commits`, and `tests/postgres/restore_test.py`.
