"""Right: renames work as usual (P23), and a whole dump answers for its past (P27, P29).
Trigger: after pg_restore has ended, and before the first use of the clock, a migration renames a
ledger and leaves a view under its old name. In the control the clock is used first."""

import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    old, new = server("a"), server("b")
    db = old.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    before = snapshot(db, at := present(db))
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", old.dsn])
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", new.dsn], input=dump, check=True)
    db = new.connect()
    if control:
        present(db)
    db.execute("ALTER TABLE entries RENAME TO postings; CREATE VIEW entries AS TABLE postings")
    try:
        after = snapshot(db, at)
    except psycopg.errors.SnapshotTooOld as error:
        after = error.diag.message_primary
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
