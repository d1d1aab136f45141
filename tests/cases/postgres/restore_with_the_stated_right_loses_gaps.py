"""Right: a whole dump restores for a login that may insert into spanclock.commits (P29), with its
scope and gaps (P27), so a discarded time stays refused (P24).
Trigger: the login has just that right to the extension's objects. If the restored database asks for
a scope, it is given one. In the control the login may write all of the extension's tables."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    old, new = server("a"), server("b")
    db = old.ledger("(amount int) PARTITION BY LIST (amount)")
    for amount in 10, 20:
        db.execute(f"CREATE TABLE p{amount} PARTITION OF entries FOR VALUES IN ({amount})")
        db.execute(f"INSERT INTO entries VALUES ({amount})")
    shown = snapshot(db, at := present(db))
    db.execute("CALL spanclock.discard_snapshots(); DROP TABLE p10")
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", old.dsn])
    db = new.connect()
    db.execute("CREATE EXTENSION spanclock; CREATE USER app; GRANT ALL ON SCHEMA public TO app")
    db.execute("GRANT INSERT ON spanclock.commits TO app")
    for kind in ("TABLES", "SEQUENCES") * control:
        db.execute(f"GRANT ALL ON ALL {kind} IN SCHEMA spanclock TO app")
    done = subprocess.run(
        [where("bindir") / "pg_restore", "-O", "--no-comments", "-d", f"{new.dsn} user=app"],
        input=dump,
    )
    if not one(db, "SELECT count(*) FROM spanclock.timescale"):
        db.execute("CALL spanclock.use_scope('cluster')")
    try:
        again = snapshot(db, at)
    except psycopg.Error:
        again = "a refusal"
verdict(again != "a refusal", f"pg_restore exits {done.returncode}. {shown} has become {again}")
