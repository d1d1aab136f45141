"""Right: a dump that ends without error has every row that was committed before it began, as it
was, or the restored database refuses the snapshot (P5, P23, P27).
Trigger: pg_dump begins while a transaction gives a new partition the name of the present one, or a
new column that of an old one. In the control that transaction has committed by then."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
CHANGES = {
    "partition": """ALTER TABLE latest RENAME TO first;
                    CREATE TABLE latest PARTITION OF entries FOR VALUES IN (2)""",
    "column": """ALTER TABLE entries RENAME amount TO net;
                 ALTER TABLE entries ADD amount int DEFAULT 0""",
}


def amounts(db: psycopg.Connection, at: int) -> list[int]:
    """Of each row's first column, whatever its name."""
    db.execute("CALL spanclock.read_at(%s)", [at])
    rows = "SELECT e.* FROM entries e JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"
    return sorted(row[0] for row in db.execute(rows, [at]))


with databases() as (world, server):
    wrong = []
    for name, change in CHANGES.items():
        source, target = server(name), server(name + "-copy")
        db = source.ledger("(amount int, day int) PARTITION BY LIST (day)")
        db.execute("CREATE TABLE latest PARTITION OF entries FOR VALUES IN (1)")
        db.execute("INSERT INTO entries VALUES (10, 1), (20, 1)")
        before = amounts(db, at := present(db))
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
            rows = text.count(b"\n10\t1\t") + text.count(b"\n20\t1\t")
            wrong.append(f"{name}: the dump has {rows} of 2 rows, and can't be restored")
            continue
        try:
            if (after := amounts(target.connect(), at)) != before:
                wrong.append(f"{name}: one time gave {before}, and {after} from the dump")
        except psycopg.errors.SnapshotTooOld:
            print(name, "was refused")
verdict(bool(wrong), "; ".join(wrong) or "the dumps are whole")
