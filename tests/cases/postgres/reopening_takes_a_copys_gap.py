"""Right: `reopen_last_promotion` fails if the gap may also cover an earlier promotion, as when the
clock was not used between the two (P34), and no snapshot changes (P5).
Trigger: a lost server is brought back from a backup of its folder, which lacks a commit. Before it
takes work it gets a synchronous standby, and that is promoted. The operator reopens that promotion,
as the manual allows.
In the control the backup is itself started as a standby and promoted."""

import sys

import psycopg
from pg import databases, one, snapshot
from pg_scenes import standby_that_misses_a_commit
from world import until, verdict

control = sys.argv[1:] == ["control"]
SYNC = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"

with databases() as (world, server):
    original = server("a")
    backup, at, shown = standby_that_misses_a_commit(server, original)
    original.crash()

    if not control:
        (backup.data / "standby.signal").unlink()
    backup.start()
    db = backup.connect()
    if control:
        db.execute("SELECT pg_promote()")
    standby = server("c", copy_of=backup)
    db.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
    db.execute("SELECT pg_reload_conf()")
    until(lambda: one(db, SYNC), 20, "no synchronous standby")
    backup.crash()
    db = standby.connect()
    db.execute("SELECT pg_promote()")
    try:
        db.execute("CALL spanclock.reopen_last_promotion()")
        again = snapshot(db, at)
    except (psycopg.errors.SnapshotTooOld, psycopg.errors.ObjectNotInPrerequisiteState):
        again = "a refusal"
verdict(again not in (shown, "a refusal"), f"a snapshot that had given {shown} now gives {again}")
