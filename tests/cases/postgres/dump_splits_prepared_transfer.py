"""Right: a dump's snapshots agree with the original's up to the copy (P27), or are refused.
Trigger: pg_dump runs while a transaction is prepared, with a stamp from before the dump began.
The control commits it before the dump."""

import subprocess
import sys

import pg
import psycopg
import world as toolkit

control = sys.argv[1:] == ["control"]
with pg.databases() as (world, server):
    original = server("original")
    db = original.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    db.execute("BEGIN")
    db.execute("INSERT INTO entries VALUES (20)")
    db.execute("CALL spanclock.commit_at(%s)", [pg.one(db, "CALL spanclock.propose()")])
    db.execute("PREPARE TRANSACTION 'transfer'")
    at = pg.present(db)
    db.execute("SELECT spanclock.wait_past(%s)", [at + 10**9])
    if control:
        db.execute("COMMIT PREPARED 'transfer'")
    dump = subprocess.check_output([pg.where("bindir") / "pg_dump", "-Fc", "-d", original.dsn])
    if not control:
        db.execute("COMMIT PREPARED 'transfer'")
    shown = pg.snapshot(db, at)

    db.execute("CREATE DATABASE copy")
    dsn = original.dsn.replace("dbname=postgres", "dbname=copy")
    subprocess.run([pg.where("bindir") / "pg_restore", "-e", "-d", dsn], input=dump, check=True)
    try:
        again = pg.snapshot(psycopg.connect(dsn, autocommit=True), at)
    except psycopg.errors.SnapshotTooOld:
        again = "a refusal"
toolkit.verdict(
    again not in (shown, "a refusal"),
    f"a snapshot at 1 s before the dump began gave {shown}, and from the dump {again}",
)
