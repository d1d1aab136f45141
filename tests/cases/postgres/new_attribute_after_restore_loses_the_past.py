"""Right: a whole dump keeps the snapshots before it (P27, P31).
Trigger: a ledger has a generated column, and another of a composite type. After pg_restore, and
before the first use of the clock, a migration adds an attribute to that type, which the guards
allow. In the control the clock is used first."""

import sys

from pg import answer, databases, present, snapshot
from pg_scenes import dump, restore
from world import verdict

with databases() as (world, server):
    old, new = server("a"), server("b")
    old.connect().execute("CREATE TYPE address AS (town text)")
    db = old.ledger("(amount int, payee address, fee int GENERATED ALWAYS AS (amount / 10) STORED)")
    db.execute("INSERT INTO entries VALUES (10, ROW('Bern'))")
    if "trigger" in sys.argv:
        db.execute("""CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS
              'BEGIN RETURN NEW; END';
            CREATE TRIGGER pass BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION pass()""")
    before = snapshot(db, at := present(db))
    db = restore(dump(old.dsn), new)
    if "control" in sys.argv:
        present(db)
    db.execute("ALTER TYPE address ADD ATTRIBUTE country text")
    after = answer(db, at)
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
