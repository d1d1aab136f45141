"""Right: after a promotion or a point-in-time recovery, read_at refuses the times that may lack
commits (P26), and pg_dump keeps the gaps (P27).
Trigger: the promoted server is dumped before anything has used the clock there, as when a recovery
is made only to be dumped. The gap is written at the first use, so the dump has none, and the
restored database answers a finished snapshot without a row that it had shown."""
import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    primary = server("primary")
    db = primary.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    standby = server("standby", copy_of=primary)
    standby.crash()
    db.execute("INSERT INTO entries VALUES (20)")
    at = present(db)
    original = snapshot(db, at)
    primary.crash()
    standby.start()
    promoted = standby.connect()
    promoted.execute("SELECT pg_promote()")
    if control:
        present(promoted)
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", standby.dsn])
    promoted.execute("CREATE DATABASE copy")
    dsn = standby.dsn.replace("dbname=postgres", "dbname=copy")
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", dsn], input=dump, check=True)

    def answer(db):
        try:
            return snapshot(db, at)
        except psycopg.errors.SnapshotTooOld:
            return "a refusal"

    there, restored = answer(promoted), answer(psycopg.connect(dsn, autocommit=True))
verdict(
    restored not in (original, "a refusal"),
    (
        f"one snapshot gave {original} on the primary, {there} on the promoted server, and"
        f" {restored} from its dump"
    ),
)
