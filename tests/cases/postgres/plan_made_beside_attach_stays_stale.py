"""Right: once read_at has returned, the rows stamped at or below T are final, for every later
statement of any session (docs/postgres.md, P5).
Trigger: a ledger has years, and those have days and a default partition. A session's prepared query
gets its lasting plan, at its sixth run, while a day is being attached. That session has no open
transaction, and calls read_at itself. In the control the ATTACH has committed by the sixth run."""

import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import SNAPSHOT, databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"


def rows(session: psycopg.Connection, at: int | None = None) -> list[int]:
    at = one(session, "CALL spanclock.read_at(%s)", at)
    return [row[0] for row in session.execute(SNAPSHOT, [at], prepare=True)]


with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres = server("a")
    db = postgres.ledger("(year int, amount int) PARTITION BY LIST (year)")
    db.execute(
        """CREATE TABLE year1 PARTITION OF entries FOR VALUES IN (1) PARTITION BY LIST (amount);
           CREATE TABLE rest PARTITION OF year1 DEFAULT; INSERT INTO entries VALUES (1, 1);
           CREATE TABLE day2 (LIKE entries INCLUDING ALL)"""
    )
    auditor = postgres.connect()
    for _ in range(5):
        rows(auditor)
    db.execute("BEGIN; ALTER TABLE year1 ATTACH PARTITION day2 FOR VALUES IN (2)")
    if control:
        db.commit()
    sixth = pool.submit(rows, auditor)
    until(lambda: sixth.done() or one(db, WAITING), 20, "the query is slow")
    db.commit()
    sixth.result()
    db.execute("INSERT INTO entries VALUES (1, 2)")
    at = one(db, "CALL spanclock.read_at()")
    shown, others = [rows(auditor, at) for _ in range(3)], rows(db, at)
verdict(shown != [others] * 3, f"at one time, one session sees {shown}, and another {others}")
