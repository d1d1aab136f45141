# A dump split a prepared transfer

**Found by** a tester of the PostgreSQL extension, a model. `pg_dump` ran between `PREPARE` and `COMMIT PREPARED`. A time
before the dump gave [10, 20] on the original, and [10] from the dump.

**Cause.** The restored database took every earlier time for final, and didn't know which commits had been under way.

**Fix.** The dump carries a gap from the first commit that it may lack (`postgres/dump.c`): the lowest floor that is
announced, or the lowest stamp that has committed but that the dump's transaction doesn't see. A standby knows no floors, so
its dump's gap begins at the closed time.

**What failed.** The closed mark alone is no use: it is overwritten in place, so the dump would read a later one, and on a
quiet database it lags the last commit.

**Cost.** A dump reads `spanclock.commits` twice. That of a busy database, or of a standby, refuses the times between the
dump and the copy's first use.

**Tests.** The case `dump_splits_prepared_transfer`, `tests/postgres/restore_test.py` and `replication_test.py`.
