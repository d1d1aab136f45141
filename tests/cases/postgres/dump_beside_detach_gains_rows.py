"""Right: a dump that ends without error gives the snapshots that its original gave (P5, P27).
Trigger: between pg_dump's snapshot and its locks, an empty partition is detached, and swaps names
with a table that has copies of another ledger's rows. In the control that comes before the dump."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, where
from world import until, verdict

control = sys.argv[1:] == ["control"]


def amounts(db: psycopg.Connection, at: int) -> list[int]:
    db.execute("CALL spanclock.read_at(%s)", [at])
    rows = "SELECT amount FROM days JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"
    return sorted(row[0] for row in db.execute(rows, [at]))


with databases() as (world, server):
    source, target = server("a"), server("b")
    db = source.ledger()
    db.execute(
        """CREATE TABLE days (amount int) PARTITION BY LIST (amount);
           CREATE TABLE day PARTITION OF days DEFAULT; CALL spanclock.make_ledger('days');
           INSERT INTO entries VALUES (10); CREATE TABLE report AS TABLE entries"""
    )
    before = after = amounts(db, at := present(db))
    db.execute(
        """BEGIN; ALTER TABLE days DETACH PARTITION day; ALTER TABLE day RENAME TO spare;
           ALTER TABLE report RENAME TO day; ALTER TABLE spare RENAME TO report"""
    )
    if control:
        db.execute("COMMIT")
    dump = subprocess.Popen([where("bindir") / "pg_dump", source.dsn], stdout=subprocess.PIPE)
    if not control:
        until(lambda: one(db, "SELECT count(*) FROM pg_locks WHERE NOT granted"), 20, "no wait")
        db.execute("COMMIT")
    text = dump.communicate()[0]
    if dump.returncode == 0:
        restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
        subprocess.run(restore, input=text, stdout=subprocess.DEVNULL, check=True)
        after = amounts(target.connect(), at)
verdict(
    after != before or (control and dump.returncode != 0),
    f"one time gave {before}, and {after} after a dump that exited {dump.returncode}",
)
