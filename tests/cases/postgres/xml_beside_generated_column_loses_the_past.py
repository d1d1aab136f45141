"""Right: a whole dump keeps the snapshots before it (P27, P31).
Trigger: a ledger has a generated column, and an unrelated xml column. One document has an empty
line after its declaration. In the control it has none."""

import sys

from pg import answer, databases, present, snapshot
from pg_scenes import dump, restore
from world import verdict

BREAK = "\n" if sys.argv[1:] == ["control"] else "\n\n"

with databases() as (world, server):
    old, new = server("a"), server("b")
    db = old.ledger("(amount int, message xml, fee int GENERATED ALWAYS AS (amount / 10) STORED)")
    db.execute("INSERT INTO entries VALUES (10, %s)", [f'<?xml version="1.0"?>{BREAK}<payment/>'])
    before = snapshot(db, at := present(db))
    after = answer(restore(dump(old.dsn), new), at)
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
