"""Right: a time's snapshot is the same in every session (P5).
Trigger: partitions are attached beside writers and a pool of auditors, which run a prepared query
for times that another session got from read_at. Also prints what the ATTACH cost the writers.
In the control each ATTACH follows a LOCK."""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
DAYS = 60
COUNT = """SELECT count(*) FROM entries JOIN spanclock.commits USING (txn)
           WHERE stamp_ns <= %s AND day > 0"""
stop = threading.Event()
wrong: set[int] = set()
stalls: list[float] = []
latest = (0, 0)


def write() -> None:
    db = postgres.connect()
    while not stop.is_set():
        began = time.monotonic()
        db.execute("INSERT INTO entries VALUES (1, 0)")
        stalls.append(time.monotonic() - began)
        time.sleep(0.01)


def audit() -> int:
    reads = 0
    while not stop.is_set():
        with postgres.connect() as db:  # a pool renews its sessions
            db.execute("SET plan_cache_mode = force_generic_plan")
            for _ in range(20):
                at, rows = latest
                if db.execute(COUNT, [at], prepare=True).fetchone() != (rows,):
                    wrong.add(rows)
                reads += 1
    return reads


with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres = server("a")
    admin = postgres.ledger("(year int, day int) PARTITION BY LIST (year)")
    admin.execute(
        """CREATE TABLE year1 PARTITION OF entries FOR VALUES IN (1) PARTITION BY LIST (day);
           CREATE TABLE day0 PARTITION OF year1 FOR VALUES IN (0)"""
    )
    auditors = [pool.submit(audit) for _ in range(2)]
    writers = [pool.submit(write) for _ in range(2)]
    refused = 0
    for day in range(1, DAYS + 1):
        admin.execute(f"CREATE TABLE day{day} (LIKE entries INCLUDING ALL)")
        time.sleep(0.1)
        while True:
            try:
                admin.execute(
                    ("LOCK year1; " if control else "")
                    + f"ALTER TABLE year1 ATTACH PARTITION day{day} FOR VALUES IN ({day})"
                )
                break
            except psycopg.errors.LockNotAvailable:
                refused += 1
        admin.execute(f"INSERT INTO entries VALUES (1, {day})")
        latest = one(admin, "CALL spanclock.read_at()"), day
        time.sleep(0.1)
    stop.set()
    reads = sum(auditor.result() for auditor in auditors)
    for writer in writers:
        writer.result()
verdict(
    wrong,
    f"{len(wrong)} of {DAYS} attaches gave a wrong snapshot, in {reads} queries; {refused} were"
    f" refused; the slowest of {len(stalls)} writes took {max(stalls) * 1000:.0f} ms",
)
