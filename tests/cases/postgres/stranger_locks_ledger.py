"""Right: a role with no grants can't stop a ledger's commits, as it can't in plain PostgreSQL.
Trigger: it asks to rename a value of a column's enum, which it doesn't own. The guard queues for
the ledger's ACCESS EXCLUSIVE lock before PostgreSQL checks any right. Its other session holds a
reader's lock, by parsing a query, so every writer waits for as long as it likes."""
import contextlib
import sys
import threading
import time

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.connect()
    db.execute("CREATE TYPE side AS ENUM ('debit'); CREATE USER guest")
    if control:
        db.execute("CREATE TABLE entries (amount int, side side)")
    else:
        pg.ledger("(amount int, side side)")
    holder, asker = (
        psycopg.connect(pg.dsn.replace("user=postgres", "user=guest"), autocommit=True)
        for _ in range(2)
    )
    holder.execute("BEGIN; PREPARE never AS TABLE entries")

    def ask():
        with contextlib.suppress(psycopg.Error):
            asker.execute("ALTER TYPE side RENAME VALUE 'debit' TO 'other'")

    asking = threading.Thread(target=ask)
    asking.start()
    time.sleep(0.5)
    db.execute("SET lock_timeout = '5s'")
    try:
        db.execute("INSERT INTO entries VALUES (1, 'debit')")
        held = False
    except psycopg.errors.LockNotAvailable:
        held = True
    holder.close()
    asking.join()
verdict(
    held,
    "an INSERT "
    + ("was still waiting after 5 s for" if held else "did not wait for")
    + " a role with no grants",
)
