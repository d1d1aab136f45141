"""Right: dropping a column of a ledger with rows is refused without discard_snapshots, which is a
superuser's (P20, P22, P24).
Trigger: the ledger's owner gives a column a temporary domain, which rewrites nothing, and
disconnects. PostgreSQL drops the domain and the column with it, and no event trigger has armed the
guard. The owner adds the column again with another value."""
import sys
import time

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    db.execute(
        "CREATE USER clerk; ALTER TABLE entries OWNER TO clerk; INSERT INTO entries VALUES (10),"
        " (20)"
    )
    at = present(db)
    before = snapshot(db, at)
    dsn = pg.dsn.replace("user=postgres", "user=clerk")
    try:
        with psycopg.connect(dsn, autocommit=True) as clerk:
            clerk.execute("CREATE DOMAIN pg_temp.cents AS int")
            if not control:
                clerk.execute("ALTER TABLE entries ALTER amount TYPE pg_temp.cents")
        time.sleep(1)
        psycopg.connect(dsn, autocommit=True).execute(
            "ALTER TABLE entries ADD COLUMN IF NOT EXISTS amount int DEFAULT 0"
        )
    except psycopg.Error as error:
        print("the owner was refused:", error.sqlstate)
    after = snapshot(db, at)
verdict(before != after, f"one snapshot gave {before}, and later {after}")
