"""Right: dropping the extension gives up the past, so read_at refuses those times after the next
CREATE EXTENSION (P5, P24).
Trigger: between the two, the database is moved by a plain dump into a new one, as the manual says.
In the control it is not moved."""

import sys

from pg import REFUSAL, answer, databases, present, snapshot
from pg_scenes import dump, restore
from world import verdict

with databases() as (world, server):
    old, new = server("a"), server("b")
    db = old.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    shown = snapshot(db, at := present(db))
    db.execute("BEGIN; CALL spanclock.discard_snapshots(); DROP EXTENSION spanclock CASCADE; END")
    if sys.argv[1:] != ["control"]:
        db = restore(dump(old.dsn), new)
    db.execute("CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster')")
    db.execute("ALTER TABLE entries DROP txn; CALL spanclock.make_ledger('entries')")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"a snapshot that had given {shown} now gives {again}")
