"""Right: a database of version 3 that has the column txn only in ledgers gives snapshots, even if a
subscription has no tables (docs/postgres.md, Replication), and new partitions work as usual.
Trigger: partitions are made while it is read. In the control there is no subscription."""

import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]
stop = threading.Event()


def read() -> Counter[str]:
    reader, ends = postgres.connect(), Counter[str]()
    while not stop.is_set():
        try:
            reader.execute("CALL spanclock.read_at(%s)", [at])
            ends["given"] += 1
        except psycopg.errors.FeatureNotSupported:
            ends["refused"] += 1
    return ends


with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres = server("a")
    db = postgres.ledger("(day int) PARTITION BY LIST (day)")
    at = db.execute("CALL spanclock.read_at()").fetchall()[0][0]
    if not control:
        # As a dump restores one, whatever it was for.
        db.execute("CREATE SUBSCRIPTION prices CONNECTION '' PUBLICATION p WITH (connect = false)")
    readers = [pool.submit(read) for _ in range(2)]
    for day in range(200):
        db.execute(f"CREATE TABLE day{day} PARTITION OF entries FOR VALUES IN ({day})")
    stop.set()
    total = sum((reader.result() for reader in readers), Counter[str]())
verdict(total["refused"] > 0, dict(total))
