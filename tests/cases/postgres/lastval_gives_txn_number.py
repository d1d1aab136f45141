"""Right: one inserts into a ledger "as usual" (P2, docs/postgres.md "Write"), so lastval() gives
the new row's id, as some drivers ask it.
Trigger: a ledger with a serial or identity key. txn() draws from its sequence through PostgreSQL's
nextval, after the key's, so lastval() silently gives the transaction's number, which is often the
id of another row."""
import sys

from pg import databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    pg.ledger().execute(
        "CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount int)"
    )
    db = pg.connect()
    db.execute("INSERT INTO orders (amount) SELECT generate_series(1, 500)")
    if not control:
        db.execute("CALL spanclock.make_ledger('orders')")
    made = one(db, "INSERT INTO orders (amount) VALUES (777) RETURNING id")
    told = one(db, "SELECT lastval()")
verdict(made != told, f"the new row has id {made}, and lastval() gave {told}")
