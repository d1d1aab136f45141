"""Right: an ATTACH does not hold up a ledger's writers for as long as its readers last, and works
once those have ended (docs/postgres.md, Changing a ledger).
Trigger: while the ATTACH waits for one report, a second begins. In the control that begins before
the ATTACH."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
ATTACH = "ALTER TABLE entries ATTACH PARTITION tomorrow FOR VALUES IN (2)"
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"

with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres = server("a")
    db = postgres.ledger("(amount int) PARTITION BY LIST (amount)")
    db.execute("CREATE TABLE today PARTITION OF entries FOR VALUES IN (1)")
    db.execute("CREATE TABLE tomorrow (LIKE entries INCLUDING ALL)")
    first, second, writer = (postgres.connect() for _ in range(3))
    first.execute("BEGIN; TABLE entries")
    if control:
        second.execute("BEGIN; TABLE entries")
    attaching = pool.submit(db.execute, ATTACH)
    until(lambda: attaching.done() or one(writer, WAITING), 20, "the ATTACH is slow")
    if not control:
        second.execute("BEGIN; TABLE entries")
    first.commit()
    time.sleep(0.5)
    writer.execute("SET lock_timeout = '10s'")
    try:
        writer.execute("INSERT INTO entries VALUES (1)")
        stalls = False
    except psycopg.errors.LockNotAvailable:
        stalls = True
    second.commit()
    try:
        attaching.result()
    except psycopg.errors.LockNotAvailable:
        db.execute(ATTACH)
verdict(stalls, f"a writer waits for as long as the second report lasts: {stalls}")
