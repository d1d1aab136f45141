"""Right: a restored dump's snapshots agree with the original's up to the copy (P5, P27). After a
snapshot that was given during a jump, later commits are stamped above it, or fail (P12).
Trigger: the host's clocks jump 8 s ahead, and a snapshot is taken before the next sync. After the
sync, the database is dumped and restored, and takes a commit. In the control the clocks don't
jump."""

import sys

import psycopg
from pg import databases, present, snapshot
from pg_scenes import dump, restore, snapshot_during_jump
from world import MS, World, verdict

JUMP = 0 if sys.argv[1:] == ["control"] else 8000 * MS

with databases(hosts=("h1", "h2"), prepare=World.software_clocks) as (world, server):
    old, new = server("a"), server("b", host="h2")
    db = old.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    at, shown = snapshot_during_jump(world, db, JUMP)
    archive = dump(old.dsn)
    old.crash()
    db = restore(archive, new)
    try:
        present(db)
        db.execute("INSERT INTO entries VALUES (20)")
        again = snapshot(db, at)
    except psycopg.Error as error:
        verdict(False, f"refused with {error.sqlstate}: {error.diag.message_primary}")
verdict(again != shown, f"a snapshot from before the dump was {shown}, and is now {again}")
