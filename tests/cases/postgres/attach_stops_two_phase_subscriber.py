"""Right: an ATTACH that is repeated when refused works once the transactions that it waits for have
been resolved (docs/postgres.md, Changing a ledger).
Trigger: a subscriber to the rows and stamps has its publisher's schema, and two_phase. It attaches
tomorrow's partition while the publisher's transfers overlap, so that one is always prepared.
In the control each transfer ends before the next begins."""

import contextlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
READY = "SELECT subtwophasestate = 'e' FROM pg_subscription"
ROWS = "SELECT count(*) FROM entries"
SCHEMA = """CREATE EXTENSION spanclock;
    CREATE TABLE entries (amount int) PARTITION BY LIST (amount);
    CREATE TABLE today PARTITION OF entries FOR VALUES IN (1);
    CALL spanclock.make_ledger('entries'); CREATE TABLE tomorrow (LIKE entries INCLUDING ALL)"""
over = threading.Event()


def attach() -> None:
    while not over.is_set():
        with contextlib.suppress(psycopg.errors.LockNotAvailable):
            operator.execute("ALTER TABLE entries ATTACH PARTITION tomorrow FOR VALUES IN (2)")
            return


with databases() as (world, server), ThreadPoolExecutor() as pool:
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new, operator = source.connect(), target.connect(), target.connect()
    for db in old, new:
        db.execute(SCHEMA)
    old.execute("CALL spanclock.use_scope('cluster')")
    old.execute(
        """CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.timescale
           WITH (publish_via_partition_root)"""
    )
    new.execute(
        f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books WITH (two_phase)"
    )
    until(lambda: one(new, READY), 30, "no two_phase")
    lag = 0 if control else 1
    for turn in range(40 + lag):
        if turn < 40:
            old.execute("BEGIN; INSERT INTO entries VALUES (1)")
            old.execute("CALL spanclock.commit_at(%s)", [one(old, "CALL spanclock.propose()")])
            old.execute(f"PREPARE TRANSACTION 't{turn}'")
        if turn >= lag:
            old.execute(f"COMMIT PREPARED 't{turn - lag}'")
        if turn == 10:
            until(lambda: one(new, ROWS) >= 10, 20, "no rows")
            attaching = pool.submit(attach)
        time.sleep(0.02)
    until(attaching.done, 15)
    hangs = not attaching.done()
    until(lambda: one(new, "SELECT count(*) FROM spanclock.commits") == 40, 3)
    stamps = one(new, "SELECT count(*) FROM spanclock.commits")
    over.set()
    operator.cancel()
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        attaching.result()
verdict(hangs or stamps != 40, f"the subscriber has {stamps} of 40 commits; ATTACH hangs: {hangs}")
