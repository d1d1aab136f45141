"""Right: after discard_snapshots, read_at refuses every earlier time (P24), so no snapshot
changes (P5).
Trigger: the extension is dropped in the manual's way and installed again, and the table is made a
ledger again. In the control the extension stays, and the table alone is made a ledger anew."""

import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    db = server("a").ledger()
    db.execute("INSERT INTO entries VALUES (10), (20)")
    at = present(db)
    shown = snapshot(db, at)
    with db.transaction():
        db.execute("CALL spanclock.discard_snapshots()")
        if control:
            for name in "insert", "change", "truncate":
                db.execute(f"DROP TRIGGER spanclock_{name} ON entries")
        else:
            db.execute("DROP EXTENSION spanclock CASCADE")
        db.execute("ALTER TABLE entries DROP txn")
    db.execute("CREATE EXTENSION IF NOT EXISTS spanclock")
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute("CALL spanclock.make_ledger('entries')")
    try:
        again = snapshot(db, at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the discarded time is refused")
verdict(again != shown, f"read_at showed {shown}, and after the discard {again}")
