"""Right: a restored dump refuses the times from the first commit that it may lack to its first use
of the clock (P31), so a snapshot is the same as before, or refused (P5).
Trigger: no commit overlaps the start of the dump, as at night. The database takes a commit and
gives a snapshot later, is lost, and is restored. In the control a commit is under way during the
dump."""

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
    db.execute("BEGIN; INSERT INTO entries VALUES (20)")
    if control:
        db.execute("CALL spanclock.propose()")
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", old.dsn])
    db.execute("COMMIT")
    shown = snapshot(db, at := present(db))
    old.crash()
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", new.dsn], input=dump, check=True)
    db = new.connect()
    present(db)
    try:
        again = snapshot(db, at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the restored database refuses that time")
    gaps = db.execute("TABLE spanclock.gaps").fetchall()
verdict(again != shown, f"the snapshot was {shown}, and after the restore is {again}; gaps: {gaps}")
