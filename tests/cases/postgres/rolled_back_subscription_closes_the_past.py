"""Right: only a former subscriber refuses its whole past (P36). A database whose CREATE
SUBSCRIPTION was rolled back never was one, and keeps its snapshots (P5).
Trigger: that transaction is prepared before it is rolled back. In the control it is not
prepared."""

import sys

import psycopg
from pg import databases, one, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    source, db = server("a"), server("b").ledger()
    source.ledger().execute("CREATE PUBLICATION books FOR TABLE spanclock.commits")
    db.execute("INSERT INTO entries VALUES (10); SET lock_timeout = '1s'")
    shown = snapshot(db, at := present(db))
    db.execute(
        f"BEGIN; CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books"
        " WITH (create_slot = false)"
    )
    try:
        db.execute("ROLLBACK" if control else "PREPARE TRANSACTION 'subscribe'")
        db.execute("INSERT INTO entries VALUES (20)")
    except psycopg.Error as error:
        print(f"meanwhile, a commit fails with {error.sqlstate}: {error.diag.message_primary}")
    if one(db, "SELECT count(*) FROM pg_prepared_xacts"):
        db.execute("ROLLBACK PREPARED 'subscribe'")
    try:
        again = snapshot(db, at)
    except psycopg.errors.SnapshotTooOld as error:
        verdict(True, f"after the rollback: {error.diag.message_primary}")
verdict(again != shown, f"the snapshot was {shown}, and is {again}")
