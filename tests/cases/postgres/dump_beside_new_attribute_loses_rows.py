"""Right: a dump that ends without error restores, with every row that was committed before it began
(P29, P5). Or else it fails with 40001 (P32).
Trigger: while pg_dump runs, the type of a ledger's column gets another attribute, which the guards
allow. A lock on another table only holds the dump still. In the control that comes before the
dump."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
CHANGE = "SET lock_timeout = '2s'; ALTER TYPE address ADD ATTRIBUTE country text"

with databases() as (world, server):
    old, new = server("a"), server("b")
    db, holder = old.ledger(), old.connect()
    db.execute("CREATE TYPE address AS (town text); ALTER TABLE entries ADD payee address")
    db.execute("INSERT INTO entries (amount, payee) VALUES (10, ROW('Ely')); CREATE TABLE other ()")
    shown = snapshot(db, at := present(db))
    if control:
        db.execute(CHANGE)
    holder.execute("BEGIN; LOCK other")
    dump = subprocess.Popen([where("bindir") / "pg_dump", "-Fc", old.dsn], stdout=subprocess.PIPE)
    until(lambda: one(db, "SELECT count(*) FROM pg_locks WHERE NOT granted"), 20, "no wait")
    try:
        if not control:
            db.execute(CHANGE)
    except psycopg.Error as error:
        print("the change was refused with", error.sqlstate)
    holder.execute("COMMIT")
    archive = dump.communicate()[0]
    if dump.returncode != 0:
        verdict(False, "the dump failed")
    done = subprocess.run([where("bindir") / "pg_restore", "-d", new.dsn], input=archive)
    try:
        again = snapshot(new.connect(), at)
    except psycopg.Error:
        again = "a refusal"
verdict(
    done.returncode != 0 or again not in (shown, "a refusal"),
    f"pg_dump exits 0, and pg_restore {done.returncode}. {shown} has become {again}",
)
