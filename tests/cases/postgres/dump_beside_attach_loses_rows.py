"""Right: a dump that ends without error has every row that was committed before it began, or the
restored database refuses the snapshot (P21, P27).
Trigger: pg_dump begins while a table with rows is being attached to a ledger, as the manual says to
do it, or while a ledger is being rewritten after discard_snapshots."""
import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
CHANGES = {
    "attach": """UPDATE loose SET txn = spanclock.txn();
                 ALTER TABLE entries ATTACH PARTITION loose FOR VALUES IN (2)""",
    "discard": "CALL spanclock.discard_snapshots(); ALTER TABLE entries ALTER amount TYPE bigint",
}

with databases() as (world, server):
    wrong = []
    for name, change in CHANGES.items():
        source, target = server(name), server(name + "-copy")
        db = source.ledger("(amount int, day int) PARTITION BY LIST (day)")
        db.execute(
            """CREATE TABLE first PARTITION OF entries FOR VALUES IN (1);
               INSERT INTO entries VALUES (10, 1);
               CREATE TABLE loose (LIKE entries);
               INSERT INTO loose SELECT n, 2, 0 FROM generate_series(1, 1000) n"""
        )
        before = snapshot(db, at := present(db))
        db.execute("BEGIN;" + change + (";COMMIT" if control else ""))
        dump = subprocess.Popen([where("bindir") / "pg_dump", source.dsn], stdout=subprocess.PIPE)
        if not control:
            until(lambda: one(db, "SELECT count(*) FROM pg_locks WHERE NOT granted"), 20, "no wait")
            db.execute("COMMIT")
        text = dump.communicate()[0]
        if dump.returncode != 0:
            continue
        restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
        if subprocess.run(restore, input=text, stdout=subprocess.DEVNULL).returncode != 0:
            continue
        copy = target.connect()
        if (rows := one(copy, "SELECT count(*) FROM loose")) != 1000:
            wrong.append(f"{name}: the dump has {rows} of 1000 rows")
        try:
            if (after := snapshot(copy, at)) != before:
                wrong.append(f"{name}: one time gave {before}, and {after} from the dump")
        except psycopg.errors.SnapshotTooOld:
            print(name, "was refused")
verdict(bool(wrong), "; ".join(wrong) or "the dumps are whole")
