"""Right: read_at waits until the synchronous standby has the snapshot (P6), so that lacks nothing
that a snapshot showed (P26).
Trigger: the server is PostgreSQL 15.12 or older, which the package's dependencies allow. Its
standby stalls, and it dies. In the control it is this machine's PostgreSQL."""

import os
import signal
import sys

import psycopg
from pg import databases, one, present, snapshot, use_older_postgres
from world import until, verdict

if sys.argv[1:] != ["control"]:
    use_older_postgres()
SYNCHRONOUS = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"

with databases() as (world, server):
    primary = server("a", "synchronous_commit = local", "synchronous_standby_names = '*'")
    db = primary.ledger()
    version = one(db, "SHOW server_version")
    db.execute("INSERT INTO entries VALUES (10)")
    standby = server("b", "synchronous_standby_names = ''", copy_of=primary)
    until(lambda: one(db, SYNCHRONOUS), 20, "no synchronous standby")
    receiver = one(standby.connect(), "SELECT pid FROM pg_stat_wal_receiver")
    os.kill(receiver, signal.SIGSTOP)
    try:
        db.execute("INSERT INTO entries VALUES (20); SET statement_timeout = '2s'")
        shown = snapshot(db, at := present(db))
        primary.crash()
    except psycopg.errors.QueryCanceled:
        verdict(False, f"on {version}, read_at waits for the synchronous standby")
    finally:
        os.kill(receiver, signal.SIGKILL)  # what was on its way is lost
        standby.crash()
    standby.start()
    db = standby.connect()
    db.execute("SELECT pg_promote()")
    db.execute("CALL spanclock.reopen_last_promotion()")
    again = snapshot(db, at)
verdict(again != shown, f"on {version}, read_at showed {shown}, and the promoted standby {again}")
