# A restored database took old numbers from anyone

**Found by** a tester of the PostgreSQL extension, a model. Until the clock's first use, any role with `INSERT` could give
`txn` a value, and commit after snapshots had been taken.

**Cause.** "Never used" was taken for "being restored", and held no lock.

**Fix.** A restore ends once. Until the first use, old numbers and stamps may come only from a login that may insert into
`spanclock.commits`, under a lock. The first use waits for that lock. It goes by the login, because
`--use-set-session-authorization` acts as each owner. Afterwards no statement may add to `commits`, since those numbers could
be handed out again; a logical subscriber, which gives no snapshots, still may.

**Tests.** The case `restored_database_takes_old_numbers`, and `tests/postgres/restore_test.py`.
