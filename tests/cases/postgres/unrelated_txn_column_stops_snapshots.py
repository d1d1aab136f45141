"""Right: read_at works on a database that doesn't subscribe to the stamps (P25).
Trigger: it subscribes to a table of card payments, from a server without the extension, and that
table has a text column named txn. In the control the column is named ref."""

import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

KIND = "bigint" if "numbers" in sys.argv else "text"
CARDS = f"CREATE TABLE cards ({'ref' if 'control' in sys.argv else 'txn'} {KIND})"

with databases() as (world, server):
    other, db = server("a"), server("b").ledger()
    other.connect().execute(f"{CARDS}; CREATE PUBLICATION cards FOR TABLE cards")
    db.execute(f"{CARDS}; INSERT INTO entries VALUES (10)")
    db.execute(f"CREATE SUBSCRIPTION cards CONNECTION '{other.dsn}' PUBLICATION cards")
    try:
        answer = snapshot(db, present(db))
    except psycopg.errors.FeatureNotSupported as error:
        answer = error.diag.message_primary
verdict(answer != [10], f"read_at gives {answer}")
