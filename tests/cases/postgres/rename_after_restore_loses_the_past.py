"""Right: renames work as usual (P23), and a whole dump answers for its past (P27, P29).
Trigger: after pg_restore has ended, and before the first use of the clock, a migration renames a
ledger and leaves a view under its old name. In the control the clock is used first."""

import sys

from pg import answer, databases, present, snapshot
from pg_scenes import dump, restore
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    old, new = server("a"), server("b")
    db = old.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    before = snapshot(db, at := present(db))
    db = restore(dump(old.dsn), new)
    if control:
        present(db)
    db.execute("ALTER TABLE entries RENAME TO postings; CREATE VIEW entries AS TABLE postings")
    after = answer(db, at)
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
