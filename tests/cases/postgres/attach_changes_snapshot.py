"""Right: once read_at(T) has returned, the rows at or below T are final for every later statement
(P5), and a partition attached as the manual says gets the attaching transaction's stamp (P21).
Trigger: that ATTACH commits while an auditor, who called read_at first as the manual says, is in
REPEATABLE READ."""
import sys

import psycopg
from pg import SNAPSHOT, databases, one, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger("(day int, amount int) PARTITION BY LIST (day)")
    db.execute("CREATE TABLE first PARTITION OF entries FOR VALUES IN (1)")
    db.execute("INSERT INTO entries VALUES (1, 10)")
    db.execute("CREATE TABLE loaded (LIKE entries INCLUDING DEFAULTS)")
    db.execute("INSERT INTO loaded VALUES (2, 777)")

    auditor = pg.connect()
    at = one(auditor, "CALL spanclock.read_at()")
    auditor.execute("BEGIN ISOLATION LEVEL " + ("READ COMMITTED" if control else "REPEATABLE READ"))
    auditor.execute("SELECT 1")  # reading the ledger would keep the ATTACH out
    before = snapshot(db, at)
    db.execute("SET lock_timeout = '3s'")
    try:
        with db.transaction():
            db.execute("UPDATE loaded SET txn = spanclock.txn()")
            db.execute("ALTER TABLE entries ATTACH PARTITION loaded FOR VALUES IN (2)")
    except psycopg.Error as error:
        print("the ATTACH did not go through:", error.sqlstate)
    try:
        during = [row[0] for row in auditor.execute(SNAPSHOT, [at])]
    except psycopg.Error as error:
        during = before
        print("the auditor was refused:", error.sqlstate)
    auditor.execute("ROLLBACK")
    after = snapshot(auditor, at)
verdict(
    not before == during == after,
    f"one snapshot gave {before}, then {during} in the same transaction, then {after}",
)
