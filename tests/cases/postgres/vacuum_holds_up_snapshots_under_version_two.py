"""Right: read_at waits only for time, commits, the disk and standbys (P6).
Trigger: the new library serves a database that is still at version 2, and a throttled VACUUM, such
as autovacuum's, is at work on spanclock.commits. In the control the database is at version 3."""

import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

VACUUMING = "SELECT count(*) FROM pg_stat_progress_vacuum WHERE pid = %s"

with databases() as (world, server), ThreadPoolExecutor() as pool:
    pg = server("a", "fsync = off")
    db, cleaner = pg.ledger(version=3 if sys.argv[1:] == ["control"] else 2), pg.connect()
    for _ in range(2000):
        db.execute("INSERT INTO entries VALUES (1)")
    cleaner.execute("SET vacuum_cost_delay = 100; SET vacuum_cost_limit = 1")  # as if it were large
    pid = cleaner.info.backend_pid
    db.execute("CHECKPOINT; SET lock_timeout = '1s'")
    pool.submit(cleaner.execute, "VACUUM spanclock.commits")
    until(lambda: one(db, VACUUMING, pid), 10, "no vacuum")
    try:
        rows = len(snapshot(db, present(db)))
    except psycopg.errors.LockNotAvailable:
        rows = None
    until(lambda: one(db, VACUUMING, pid), 1, "the vacuum ended too soon")
    cleaner.cancel()
verdict(rows is None, f"read_at showed {rows} rows" if rows else "read_at waited for the vacuum")
