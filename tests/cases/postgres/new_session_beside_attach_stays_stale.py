"""Right: once read_at has returned, the rows stamped at or below T are final, for every later
statement of any session (docs/postgres.md, P5).
Trigger: a new session first reads a ledger of 500 partitions just as an ATTACH commits. It prepares
nothing, has no open transaction, and calls read_at itself. In the control the ATTACH comes first.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases, one, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]


def first_query(session: psycopg.Connection) -> None:
    time.sleep(random.random() * 0.004)
    session.execute("SELECT count(*) FROM entries WHERE amount = 0")


with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres, wrong = server("a", "fsync = off"), []
    db = postgres.ledger("(amount int) PARTITION BY LIST (amount)")
    db.prepare_threshold = None
    for day in range(500):
        db.execute(f"CREATE TABLE day{day} PARTITION OF entries FOR VALUES IN ({day})")
    for day in range(500, 520):
        sessions = [postgres.connect() for _ in range(3)]
        db.execute(f"CREATE TABLE day{day} (LIKE entries INCLUDING ALL)")
        db.execute(f"BEGIN; ALTER TABLE entries ATTACH PARTITION day{day} FOR VALUES IN ({day})")
        if control:
            db.commit()
        queries = [pool.submit(first_query, session) for session in sessions]
        time.sleep(0.004)
        db.commit()
        for query in queries:
            query.result()
        db.execute(f"INSERT INTO entries VALUES ({day})")
        at = one(db, "CALL spanclock.read_at()")
        for session in sessions:
            if day not in snapshot(session, at) and day not in snapshot(session, at):
                wrong.append(day)
            session.close()
verdict(bool(wrong), f"{len(wrong)} of 60 sessions went on lacking a day that others saw: {wrong}")
