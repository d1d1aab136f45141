# Renaming a schema of many ledgers stopped the standbys

Found by a tester of clients and connectors, and by the extension's fixer, both models. After `ALTER SCHEMA RENAME`, a standby shut down with
"out of shared memory" in its replay. With PostgreSQL's default settings, 16,000 partitions did it. No release had this.

**Cause.** [An earlier fix](standby-dump-beside-schema-swap.md) wrote a lock for each of the schema's ledgers to the WAL, and took none on the primary. So nothing kept their number within what a standby can hold.

**Fix.** It writes one, on `spanclock.gaps`. A dump holds that table from its check of the names to its end, so a rename is either seen by the check or waits for the dump, as on the primary.

**Cost.** A standby's dump that leaves out `spanclock.gaps` no longer holds the rename up, which a primary's never did. Queries on the ledgers no longer conflict with it.

**Not chosen.** Taking the locks on the primary too would bound them, but would refuse such a rename.

**Tests.** The case `schema_rename_kills_standby`, and `test_renaming_a_schema_takes_one_lock_on_the_standby_and_that_stops_dumps` in `replication_test.py`.
