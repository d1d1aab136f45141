"""Right: after a promotion, read_at refuses only the times from about a second before the last
commit (P26), and a dump keeps the past (P27).
Trigger: the database was restored from a dump, and its standby is promoted before its first use."""
import subprocess
import sys
import time

import psycopg
from pg import databases, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    source, target = server("a"), server("b")
    db = source.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    before = snapshot(db, at := present(db))
    time.sleep(3)
    db.execute("INSERT INTO entries VALUES (20)")
    text = subprocess.check_output([where("bindir") / "pg_dump", source.dsn])
    subprocess.check_output([where("bindir") / "psql", "-q", target.dsn], input=text)
    if control:
        present(target.connect())
    standby = server("c", copy_of=target).connect()
    target.crash()
    standby.execute("SELECT pg_promote()")
    try:
        after = snapshot(standby, at)
    except psycopg.errors.SnapshotTooOld as error:
        after = error.diag.message_primary
verdict(after != before, f"3 s before the last commit: {before}, and then {after}")
