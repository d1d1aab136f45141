"""Right: commits get their stamps (P2), whatever a role that is no superuser has done.
Trigger: a role in pg_write_all_data runs an UPDATE of spanclock.origin that changes no value, and
the database is vacuumed. In the control it is not in that role."""

import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    db.execute("CREATE USER app" + ("" if control else " IN ROLE pg_write_all_data"))
    try:
        app = psycopg.connect(pg.dsn, user="app", autocommit=True)
        app.execute("UPDATE spanclock.origin SET txn_base = txn_base")
    except psycopg.Error as error:
        print("the update was refused with", error.sqlstate)
    db.execute("VACUUM")
    try:
        db.execute("INSERT INTO entries VALUES (10)")
        rows = snapshot(db, present(db))
    except psycopg.Error as error:
        verdict(True, f"a write fails with {error.sqlstate}: {error.diag.message_primary}")
verdict(rows != [10], f"the ledger has {rows}")
