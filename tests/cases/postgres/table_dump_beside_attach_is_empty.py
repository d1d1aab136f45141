"""Right: a dump of one table has every row that was committed before it began, as it has beside
PostgreSQL's own UPDATE and ATTACH (P14, P21).
Trigger: `pg_dump -t` begins while the table is being attached to a ledger, or made one."""
import subprocess
import sys

from pg import databases, one, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
CHANGES = {
    "stamped": """UPDATE stamped SET txn = spanclock.txn();
                  ALTER TABLE entries ATTACH PARTITION stamped FOR VALUES IN (1)""",
    "loose": """UPDATE loose SET txn = spanclock.txn();
                ALTER TABLE entries ATTACH PARTITION loose FOR VALUES IN (2)""",
    "plain": "CALL spanclock.make_ledger('plain')",
}

with databases() as (world, server):
    source, wrong = server("a"), []
    db = source.ledger("(amount int, day int) PARTITION BY LIST (day)")
    db.execute(
        """CREATE TABLE plain AS SELECT generate_series(1, 1000) AS amount;
           CREATE TABLE stamped (LIKE entries); CREATE TABLE loose (LIKE entries);
           INSERT INTO stamped SELECT amount, 1, spanclock.txn() FROM plain;
           INSERT INTO loose SELECT amount, 2, 0 FROM plain"""
    )
    for table, change in CHANGES.items():
        db.execute("BEGIN;" + change + (";COMMIT" if control else ""))
        dump = subprocess.Popen(
            [where("bindir") / "pg_dump", "--inserts", "-t", table, source.dsn],
            stdout=subprocess.PIPE,
        )
        if not control:
            until(lambda: one(db, "SELECT count(*) FROM pg_locks WHERE NOT granted"), 20, "no wait")
            db.execute("COMMIT")
        rows = dump.communicate()[0].count(b"INSERT INTO")
        if dump.returncode != 0 or rows != 1000:
            wrong.append(f"{table}: exit {dump.returncode}, with {rows} of 1000 rows")
verdict(bool(wrong), "; ".join(wrong) or "the dumps are whole")
