"""Right: a restored dump gives the original's snapshot, or refuses the time (P5, P27).
Trigger: pg_dump runs on a standby. While it copies a large table, the primary commits a row, gives
a snapshot, and runs VACUUM FULL on spanclock.commits. The control has no VACUUM FULL."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
COPYING = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY public.accounts%'"

with databases() as (world, server):
    primary, target = server("a"), server("c")
    db = primary.ledger()
    db.execute("CREATE TABLE accounts AS SELECT generate_series(1, 500000) AS id")
    db.execute("INSERT INTO entries VALUES (10)")
    standby = server("b", copy_of=primary)
    watcher = standby.connect()
    dump = subprocess.Popen([where("bindir") / "pg_dump", standby.dsn], stdout=subprocess.PIPE)
    until(lambda: one(watcher, COPYING), 20, "no copy")  # it stays there until the pipe is read

    db.execute("INSERT INTO entries VALUES (20)")
    before = snapshot(db, at := present(db))
    if not control:
        db.execute("VACUUM FULL spanclock.commits")
    end = one(db, "SELECT pg_current_wal_flush_lsn()::text")
    if not until(lambda: one(watcher, "SELECT pg_last_wal_replay_lsn() >= %s::pg_lsn", end), 10):
        print("its replay waits for the dump")

    text, after = dump.communicate()[0], before
    if dump.returncode == 0:
        restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
        subprocess.run(restore, input=text, stdout=subprocess.DEVNULL, check=True)
        try:
            after = snapshot(target.connect(), at)
        except psycopg.errors.SnapshotTooOld:
            print("refused")
verdict(after != before, f"pg_dump gave {dump.returncode}. Before: {before}; restored: {after}")
