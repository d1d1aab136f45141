"""Right: renaming an enum's value, or dropping an attribute, can't change a finished snapshot
(P22, P5).
Trigger: the command runs in an open transaction while the partitioned ledger has no partition yet.
Another session adds one, writes, and reads a snapshot. Then the first commits."""
import sys

import psycopg
from pg import databases, present
from world import verdict

control = sys.argv[1:] == ["control"]
ROWS = """SELECT side::text FROM entries JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"""

with databases() as (world, server):
    pg = server("a")
    pg.connect().execute(
        """CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster');
           CREATE USER clerk; CREATE SCHEMA AUTHORIZATION clerk"""
    )
    dsn = pg.dsn.replace("user=postgres", "user=clerk")
    db, other = (psycopg.connect(dsn, autocommit=True) for _ in range(2))
    db.execute(
        """CREATE TYPE side AS ENUM ('debit'); SET lock_timeout = '2s';
           CREATE TABLE entries (day int, side side) PARTITION BY LIST (day);
           CALL spanclock.make_ledger('entries')"""
    )
    other.execute("BEGIN")
    if not control:
        other.execute("ALTER TYPE side RENAME VALUE 'debit' TO 'credit'")
    try:
        db.execute("CREATE TABLE first PARTITION OF entries DEFAULT")
        db.execute("INSERT INTO entries VALUES (1, 'debit')")
    except psycopg.errors.LockNotAvailable:
        print("the writer had to wait")
    db.execute("CALL spanclock.read_at(%s)", [at := present(db)])
    before = db.execute(ROWS, [at]).fetchall()
    try:
        other.execute("COMMIT")
    except psycopg.Error as error:
        print("the commit was refused:", error.sqlstate)
    after = db.execute(ROWS, [at]).fetchall()
verdict(after != before, f"one time gave {before}, and then {after}")
