"""Right: an INSERT that commits without an error has its row in the ledger (P2).
Trigger: the table also has a hand-made trigger BEFORE INSERT OR UPDATE OR DELETE that calls
spanclock.refuse_change(). The function returns NULL for a row that it accepts, and PostgreSQL then
leaves the row out."""
import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    db = server("a").ledger()
    try:
        db.execute(
            f"""CREATE TRIGGER keep BEFORE {'' if control else 'INSERT OR'} UPDATE OR DELETE ON
                entries FOR EACH ROW
                         EXECUTE FUNCTION spanclock.refuse_change()"""
        )
        db.execute("INSERT INTO entries VALUES (10)")
    except psycopg.Error as error:
        verdict(False, f"it was refused: {error.sqlstate}")
    rows = snapshot(db, present(db))
verdict(rows != [10], f"the INSERT committed, and the ledger holds {rows}")
