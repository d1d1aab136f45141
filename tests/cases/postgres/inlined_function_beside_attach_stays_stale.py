"""Right: once read_at has returned, the rows stamped at or below T are final, for every later
statement of any session (docs/postgres.md, P5).
Trigger: a ledger of one level has a default partition, and is read through an SQL function, which
the planner inlines. A prepared call gets its lasting plan, at its sixth run, while a day is being
attached. The session calls read_at itself. In the control the ATTACH has committed by then."""

import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import SNAPSHOT, databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"


def rows(session: psycopg.Connection, at: int | None = None) -> list[int]:
    at = one(session, "CALL spanclock.read_at(%s)", at)
    return [row[0] for row in session.execute("SELECT * FROM shown(%s)", [at], prepare=True)]


with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres = server("a")
    db = postgres.ledger("(amount int) PARTITION BY LIST (amount)")
    db.execute(
        f"""CREATE TABLE rest PARTITION OF entries DEFAULT; INSERT INTO entries VALUES (1);
            CREATE TABLE day2 (LIKE entries INCLUDING ALL);
            CREATE FUNCTION shown(bigint) RETURNS SETOF int STABLE LANGUAGE sql
              AS '{SNAPSHOT % "$1"}'"""
    )
    auditor = postgres.connect()
    for _ in range(5):
        rows(auditor)
    db.execute("BEGIN; ALTER TABLE entries ATTACH PARTITION day2 FOR VALUES IN (2)")
    if control:
        db.commit()
    sixth = pool.submit(rows, auditor)
    until(lambda: sixth.done() or one(db, WAITING), 20, "the query is slow")
    db.commit()
    sixth.result()
    db.execute("INSERT INTO entries VALUES (2)")
    at = one(db, "CALL spanclock.read_at()")
    shown, others = [rows(auditor, at) for _ in range(3)], rows(db, at)
verdict(shown != [others] * 3, f"at one time, one session sees {shown}, and another {others}")
