"""Right: giving txn a value is refused (P20), a dump keeps the stamps (P27), and a finished
snapshot never changes (P5).
Trigger: a restore has ended, and the first thing done in the new database is an INSERT that copies
rows with their txn, by a role with only SELECT and INSERT. The guard stays off until something
reads the clock."""
import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    db.execute("CREATE USER teller; GRANT SELECT, INSERT ON entries TO teller")
    db.execute("INSERT INTO entries VALUES (10)")
    at = present(db)
    original = snapshot(db, at)
    db.execute("CREATE DATABASE copy")
    dsn = pg.dsn.replace("dbname=postgres", "dbname=copy")
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", pg.dsn])
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", dsn], input=dump, check=True)

    auditor = psycopg.connect(dsn, autocommit=True)
    teller = psycopg.connect(dsn.replace("user=postgres", "user=teller"), autocommit=True)
    if control:
        present(auditor)
    teller.execute("BEGIN")
    try:
        teller.execute("INSERT INTO entries SELECT 777, txn FROM entries")
    except psycopg.Error as error:
        print("the INSERT was refused:", error.sqlstate)
    before = snapshot(auditor, at)
    try:
        teller.execute("COMMIT")
    except psycopg.Error as error:
        print("the COMMIT was refused:", error.sqlstate)
    after = snapshot(auditor, at)
verdict(
    not original == before == after,
    (
        f"one snapshot gave {original} in the original, and in the restored database {before}, then"
        f" {after}"
    ),
)
