"""Right: a whole dump, restored into a new database, answers for its past (P27, P29).
Trigger: a LATIN1 database moves to UTF8, and a generated column holds a letter with an accent.
Every value comes out the same. In the control both databases are in UTF8."""

import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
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
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", dsn])
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", new.dsn], input=dump, check=True)
    db = new.connect()
    try:
        after = snapshot(db, at)
    except psycopg.errors.SnapshotTooOld as error:
        after = error.diag.message_primary
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
