"""Right: a snapshot is the same on a copy of the database, or it is refused (P5).
Trigger: a backup of the server's files is started as it is, with no recovery to a point in time and
no promotion. The original had gone on after the backup. In the control it had not."""

import sys

import psycopg
from pg import databases, present, snapshot
from pg_scenes import reopen_any_restart
from world import verdict

with databases() as (world, server):
    original = server("a")
    db = original.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    snapshot(db, early := present(db))
    backup = server("b", copy_of=original)
    backup.crash()
    if sys.argv[1:] != ["control"]:
        db.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(db, late := present(db))
    original.crash()
    (backup.data / "standby.signal").unlink()
    backup.start()
    db = reopen_any_restart(backup.connect())
    kept = snapshot(db, early)
    try:
        again = snapshot(db, late)
    except psycopg.errors.SnapshotTooOld:
        again = "a refusal"
verdict(
    kept != [10] or again not in (shown, "a refusal"),
    f"the original showed [10] and {shown}, and the copy gives {kept} and {again}",
)
