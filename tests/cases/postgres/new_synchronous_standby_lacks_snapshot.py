"""Right: read_at waits until the synchronous standbys have the snapshot (P6), so one that was
synchronous when read_at was called lacks nothing that it showed (P26).
Trigger: FIRST 1 (near, far). Far lags, and near dies, so PostgreSQL makes far the synchronous one.
Only then is a time of a few seconds ago read, for the first time. The primary dies, far is
promoted, and its gap is reopened. In the control, near is dead from the start."""

import os
import signal
import sys

import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

control = sys.argv[1:] == ["control"]
SYNCHRONOUS = (
    "SELECT array_agg(application_name) FROM pg_stat_replication WHERE sync_state = 'sync'"
)
CLOSED = "SELECT closed_ns FROM spanclock.marks"
STREAMING = "SELECT count(*) FROM pg_stat_replication WHERE flush_lsn IS NOT NULL"

with databases() as (world, server):
    primary = server("a", "synchronous_commit = local")
    db = primary.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    near, far = (server(n, f"cluster_name = {n}", copy_of=primary) for n in ("near", "far"))
    db.execute("ALTER SYSTEM SET synchronous_standby_names = 'FIRST 1 (near, far)'")
    db.execute("SELECT pg_reload_conf()")
    until(lambda: one(db, STREAMING) == 2 and one(db, SYNCHRONOUS) == ["near"], 20, "no standbys")

    def lose_near():
        near.crash()
        until(lambda: one(db, SYNCHRONOUS) == ["far"], 20, "far is not synchronous")

    if control:
        lose_near()
    else:
        db.execute("SET synchronous_commit = on")
    receiver = one(far.connect(), "SELECT pid FROM pg_stat_wal_receiver")
    os.kill(receiver, signal.SIGSTOP)
    try:
        db.execute("INSERT INTO entries VALUES (20)")
        at = present(db)
        until(lambda: db.execute("INSERT INTO entries VALUES (30)") and one(db, CLOSED) >= at, 15)
        lose_near()
        db.execute("SET statement_timeout = '2s'")
        shown = snapshot(db, at)
        primary.crash()
    except psycopg.errors.QueryCanceled:
        verdict(False, "read_at waits for the synchronous standby")
    finally:
        os.kill(receiver, signal.SIGKILL)  # what was on its way is lost
        far.crash()
    far.start()
    db = far.connect()
    db.execute("SELECT pg_promote()")
    try:
        db.execute("CALL spanclock.reopen_last_promotion()")
        again = snapshot(db, at)
    except psycopg.Error as error:
        verdict(False, f"refused with {error.sqlstate}")
verdict(
    again != shown, f"with far synchronous, read_at showed {shown}. Promoted, far shows {again}"
)
