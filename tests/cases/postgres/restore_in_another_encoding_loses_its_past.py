"""Right: a whole dump, restored into a new database, answers for its past (P27, P29).
Trigger: a LATIN1 database moves to UTF8, and a generated column holds a letter with an accent.
Every value comes out the same. In the control both databases are in UTF8."""

import sys

import psycopg
from pg import answer, databases, present, snapshot
from pg_scenes import dump, restore
from world import verdict

control = sys.argv[1:] == ["control"]
LEDGER = """CREATE EXTENSION spanclock; CREATE TABLE entries (
  amount int, payee text, short text GENERATED ALWAYS AS (left(payee, 4)) STORED)"""

with databases() as (world, server):
    old, new = server("a"), server("b")
    encoding = "UTF8" if control else "LATIN1"
    old.connect().execute(f"CREATE DATABASE books TEMPLATE template0 ENCODING {encoding}")
    dsn = f"{old.dsn} dbname=books"
    db = psycopg.connect(dsn, autocommit=True)
    db.execute(LEDGER)
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute("CALL spanclock.make_ledger('entries')")
    db.execute("INSERT INTO entries VALUES (10, %s)", ["Müller"])
    before = snapshot(db, at := present(db))
    db = restore(dump(dsn), new)
    after = answer(db, at)
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
