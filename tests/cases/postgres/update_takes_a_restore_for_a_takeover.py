"""Right: after the update, reopen_old_past brings back the past of a database that never subscribed
(docs/postgres.md, Update).
Trigger: under version 3, a small database was restored on a server with a higher max_connections,
and its last number happens to end in 01, as one in a hundred does. In the control it ends in 02."""

import sys

from pg import answer, databases, one
from pg_scenes import commit_and_show, dump, restore
from world import verdict

LAST = "SELECT max(txn) FROM spanclock.commits"

with databases() as (world, server):
    original, copy = server("a", "fsync = off"), server("b", "max_connections = 200")
    with original.earlier_library():
        db = original.ledger(version=3)
        at, shown = commit_and_show(db, 10)
        db.execute("INSERT INTO entries VALUES (20)")
        while one(db, LAST) % 100 != (2 if sys.argv[1:] == ["control"] else 1):
            db.execute("INSERT INTO entries VALUES (20)")
        copy.connect().execute("CREATE EXTENSION spanclock VERSION '3'")  # the default of 0.5.0
        db = restore(dump(original.dsn), copy)
        before = answer(db, at)
    db = copy.connect()
    db.execute("ALTER EXTENSION spanclock UPDATE; CALL spanclock.reopen_old_past()")
    after = answer(db, at)
verdict(after != before, f"the original showed {shown}, the copy {before}, and updated, {after}")
