"""Right: a restored dump answers for its past (P27). Only a promotion of that database gives a gap.
Trigger: the extension is in template1, and the server has been promoted since it was put there.
Later a new database is made, and a dump is restored into it. The control has no promotion."""
import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import verdict

with databases() as (world, server):
    source, target = server("a"), server("b")
    db = source.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    before = snapshot(db, at := present(db))
    with psycopg.connect(target.dsn, dbname="template1", autocommit=True) as template:
        template.execute("CREATE EXTENSION spanclock")
    if sys.argv[1:] != ["control"]:
        first, target = target, server("c", copy_of=target)
        first.crash()
        target.connect().execute("SELECT pg_promote()")
    target.connect().execute("CREATE DATABASE restored")
    dsn = target.dsn.replace("dbname=postgres", "dbname=restored")
    text = subprocess.check_output([where("bindir") / "pg_dump", source.dsn])
    restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", dsn]
    if subprocess.run(restore, input=text, stdout=subprocess.DEVNULL).returncode != 0:
        sys.exit(2)
    try:
        after = snapshot(psycopg.connect(dsn, autocommit=True), at)
    except psycopg.errors.SnapshotTooOld as error:
        after = error.diag.message_primary
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
