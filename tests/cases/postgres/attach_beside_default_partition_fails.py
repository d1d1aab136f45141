"""`ATTACH PARTITION` on a ledger fails "beside a long reader or a dump", and can then be repeated
(docs/postgres.md).
Right: it works beside readers whose queries take a millisecond. The trigger is a default partition,
which tools that manage partitions add unasked. A reader then holds the parent and waits for the
default partition, while ATTACH holds that and waits for the parent. `control` has no default
partition."""

import sys
import threading
import time

import psycopg
from pg import databases
from world import verdict

TRIES = 20
with databases() as (world, server):
    primary = server("primary")
    db = primary.ledger("(day int, amount int) PARTITION BY LIST (day)")
    db.execute("CREATE TABLE day_0 PARTITION OF entries FOR VALUES IN (0)")
    db.execute("INSERT INTO entries SELECT 0, 1 FROM generate_series(1, 1000)")
    if "control" not in sys.argv:
        db.execute("CREATE TABLE other_days PARTITION OF entries DEFAULT")
    over, took = threading.Event(), []

    def read():
        with primary.connect() as reader:
            while not over.is_set():
                began = time.monotonic()
                reader.execute("SELECT sum(amount) FROM entries")
                took.append(time.monotonic() - began)

    readers = [threading.Thread(target=read, daemon=True) for _ in range(2)]
    for reader in readers:
        reader.start()
    failed = 0
    for day in range(1, TRIES + 1):
        time.sleep(0.1)
        db.execute(f"CREATE TABLE day_{day} (LIKE entries INCLUDING ALL)")
        try:
            db.execute(f"ALTER TABLE entries ATTACH PARTITION day_{day} FOR VALUES IN ({day})")
        except (psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected):
            failed += 1
    over.set()
    for reader in readers:
        reader.join()
if len(took) < 10 * TRIES:
    print("could not set the scene: the readers hardly ran")
    sys.exit(2)
took.sort()
verdict(
    False,
    (
        f"{failed} of {TRIES} attaches failed; the median was {took[len(took) // 2] * 1e3:.1f} ms,"
        f" and the longest query took {took[-1] * 1e3:.0f} ms"
    ),
    late=failed > TRIES // 10,
)
