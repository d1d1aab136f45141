"""Right: reopen_last_promotion reopens only the gap of the last promotion, so a time that an
earlier, asynchronous promotion lost stays refused (P5, P26).
Trigger: the database was moved to its server by logical replication of all tables, and later its
synchronous standby is promoted. The control publishes only the tables that pg_dump keeps."""

import subprocess
import sys

import psycopg
from pg import Server, databases, one, present, snapshot, where
from pg_scenes import standby_that_misses_a_commit
from world import until, verdict

TABLES = "TABLE entries, spanclock.commits, spanclock.gaps, spanclock.timescale"
WHAT = TABLES if sys.argv[1:] == ["control"] else "ALL TABLES"


def answer(server: Server, at: int) -> object:
    try:
        return snapshot(server.connect(), at)
    except psycopg.errors.SnapshotTooOld:
        return "refused"


with databases() as (world, server):
    # An asynchronous standby misses a commit that a snapshot has shown, and is promoted.
    first = server("a")
    second, at, shown = standby_that_misses_a_commit(server, first)
    first.crash()
    second.start()
    old = second.connect()
    old.execute("SELECT pg_promote()")
    if answer(second, at) != "refused":
        sys.exit(2)

    # The database moves to another server, as for a new major version.
    third = server("c")
    schema = subprocess.check_output([where("bindir") / "pg_dump", "-s", second.dsn])
    psql = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", third.dsn]
    subprocess.run(psql, input=schema, stdout=subprocess.DEVNULL, check=True)
    old.execute(f"CREATE PUBLICATION move FOR {WHAT}")
    db = third.connect()
    db.execute(f"CREATE SUBSCRIPTION move CONNECTION '{second.dsn}' PUBLICATION move")
    COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"
    until(lambda: one(db, COPYING) == 0, 40, "no copy")
    db.execute("DROP SUBSCRIPTION move")
    second.crash()
    db.execute("INSERT INTO entries VALUES (30)")
    if answer(third, at) != "refused":
        sys.exit(2)

    # Its synchronous standby is promoted, and that gap is reopened by the manual.
    fourth = server("d", copy_of=third)
    db.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
    db.execute("SELECT pg_reload_conf()")
    SYNCHRONOUS = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"
    until(lambda: one(db, SYNCHRONOUS), 20, "no synchronous standby")
    snapshot(db, present(db))
    third.crash()
    db = fourth.connect()
    db.execute("SELECT pg_promote()")
    db.execute("CALL spanclock.reopen_last_promotion()")
    after = answer(fourth, at)
verdict(after not in ("refused", shown), f"a snapshot gave {shown}, and after reopening: {after}")
