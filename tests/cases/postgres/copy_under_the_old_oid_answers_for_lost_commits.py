"""Right: a copy of a template refuses the times at which its original may have shown more (P26).
Trigger: a database is copied as a backup, takes a commit and shows it. It is then dropped, and made
again from the backup under its old number, with `CREATE DATABASE ... OID`. The worker removes the
original's note of this run if it looks between the two commands, so this is tried three times.
`control`: the new database gets a new number."""

import sys

import psycopg
from pg import REFUSAL, answer, databases, one, present, snapshot
from world import verdict

with databases() as (world, start):
    server = start("a")
    admin = server.connect()
    for name in "first", "second", "third":

        def connect():
            return psycopg.connect(server.dsn, dbname=name, autocommit=True)

        admin.execute(f"CREATE DATABASE {name}")
        oid = one(admin, "SELECT oid FROM pg_database WHERE datname = %s", name)
        with connect() as db:
            db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int)")
            db.execute("CALL spanclock.use_scope('cluster')")
            db.execute("CALL spanclock.make_ledger('entries')")
            db.execute("INSERT INTO entries VALUES (1)")
        admin.execute(f"CREATE DATABASE {name}_backup TEMPLATE {name}")
        with connect() as db:
            db.execute("INSERT INTO entries VALUES (2)")
            shown = snapshot(db, at := present(db))
        admin.execute(f"DROP DATABASE {name}")
        number = "" if sys.argv[1:] == ["control"] else f"OID {oid}"
        admin.execute(f"CREATE DATABASE {name} TEMPLATE {name}_backup {number}")
        with connect() as db:
            again = answer(db, at)
        if again != REFUSAL:
            break
verdict(again not in (shown, REFUSAL), f"the database showed {shown}, and its copy gives {again}")
