"""Right: new partitions work as usual, and fail no writer (docs/postgres.md, Changing a ledger).
Trigger: the ledger has a foreign key, and the new table has been given it beforehand, so that the
ATTACH need not check its rows. Every writer only reads an account and then adds an entry, so all
take their tables in one order. In the control the new table has no key of its own."""

import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]
ends: Counter[str] = Counter()
stop = threading.Event()


def run(db: psycopg.Connection, who: str, *steps: str) -> None:
    try:
        with db.transaction():
            for step in steps:
                db.execute(step)
        ends[who + " committed"] += 1
    except psycopg.errors.DeadlockDetected:
        ends[who + " deadlocked"] += 1


def write() -> None:
    db = postgres.connect()
    while not stop.is_set():
        run(db, "writer", "TABLE accounts", "INSERT INTO entries VALUES (0, 1)")


with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres = server("a")
    admin = postgres.ledger("(day int, account int) PARTITION BY LIST (day)")
    admin.execute(
        """CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
           CREATE TABLE day0 PARTITION OF entries FOR VALUES IN (0);
           ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts"""
    )
    writers = [pool.submit(write) for _ in range(4)]
    for day in range(1, 7):
        admin.execute(f"CREATE TABLE day{day} (LIKE entries INCLUDING ALL)")
        if not control:
            admin.execute(f"ALTER TABLE day{day} ADD FOREIGN KEY (account) REFERENCES accounts")
        time.sleep(0.2)
        run(admin, "ATTACH", f"ALTER TABLE entries ATTACH PARTITION day{day} FOR VALUES IN ({day})")
    stop.set()
    for writer in writers:
        writer.result()
verdict(any("deadlocked" in end for end in ends), dict(ends))
