"""Right: a snapshot stays as it was, or is refused (P5), also where a role could delete gaps.
Trigger: such a role deletes a discard's gap under version 3. This library then refuses read_at
there, but the database goes to version 4 by a dump. In the control it goes by the update."""

import sys

import psycopg
from pg import REFUSAL, answer, databases
from pg_scenes import commit_and_show, dump, restore
from world import verdict

with databases() as (world, server):
    original = server("a")
    db = original.ledger(version=2 if "two" in sys.argv else 3)
    at, shown = commit_and_show(db, 10)
    db.execute("CREATE USER clerk IN ROLE pg_write_all_data")
    with db.transaction():
        db.execute("CALL spanclock.discard_snapshots()")
        db.execute("DROP TABLE entries; CREATE TABLE entries (amount int)")
    db.execute("CALL spanclock.make_ledger('entries')")
    db.execute("INSERT INTO entries VALUES (20)")
    psycopg.connect(original.dsn, user="clerk", autocommit=True).execute(
        "DELETE FROM spanclock.gaps"
    )
    there = answer(db, at)
    if "control" in sys.argv:
        db.execute("ALTER EXTENSION spanclock UPDATE")
    else:
        db = restore(dump(original.dsn), server("b"))
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"one time gave {shown}, {there}, and in version 4 {again}")
