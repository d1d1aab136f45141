"""Right: a partition with rows can be dropped only after discard_snapshots (P22), which needs a
superuser and makes read_at refuse all earlier times (P24).
Trigger: the ledger's owner is in pg_write_all_data. It adds a row to spanclock.gaps, drops the
partition, and deletes the row again. In the control it is not in that role."""

import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    pg = server("a")
    db = pg.ledger("(amount int) PARTITION BY LIST (amount)")
    db.execute(
        "CREATE USER app; GRANT ALL ON SCHEMA public TO app; ALTER TABLE entries OWNER TO app"
    )
    if not control:
        db.execute("GRANT pg_write_all_data TO app")
    app = psycopg.connect(pg.dsn, user="app", autocommit=True)
    for amount in 10, 20:
        app.execute(f"CREATE TABLE p{amount} PARTITION OF entries FOR VALUES IN ({amount})")
        app.execute(f"INSERT INTO entries VALUES ({amount})")
    shown = snapshot(db, at := present(db))
    try:
        app.execute(
            """INSERT INTO spanclock.gaps VALUES (0, 0, 'discard_snapshots');
                       DROP TABLE p10; DELETE FROM spanclock.gaps"""
        )
    except psycopg.Error as error:
        verdict(False, f"refused with {error.sqlstate}: {error.diag.message_primary}")
    again, gaps = snapshot(db, at), db.execute("TABLE spanclock.gaps").fetchall()
verdict(again != shown, f"the snapshot was {shown}, and is now {again}; gaps: {gaps}")
