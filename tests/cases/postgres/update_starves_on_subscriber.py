"""Right: the update from version 1 waits for open transactions that have used the clock, and after
ten tries it stops giving way to them (docs/postgres.md, Update).
Trigger: the database subscribes to the stamps, without two_phase, and its worker is idle. Three
sessions run reports of 2 s, out of step, which read the clock. The control has no subscription."""

import contextlib
import sys
import threading
import time

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new = source.ledger(), target.connect()
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    new.execute("CREATE EXTENSION spanclock VERSION '1'")
    new.execute("CREATE TABLE entries (amount int, txn bigint)")
    new.execute("CALL spanclock.use_scope('cluster')")
    if not control:
        new.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
        until(lambda: one(new, READY), 20, "no first copy")
    stop = threading.Event()

    def report() -> None:
        with target.connect() as db:
            while not stop.is_set():
                db.execute("SELECT spanclock.now(), pg_sleep(2)")

    def update() -> None:
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            new.execute("ALTER EXTENSION spanclock UPDATE")

    threads = [threading.Thread(target=job) for job in (report, report, report, update)]
    for thread in threads:
        thread.start()
        time.sleep(0.7)
    threads[-1].join(40)
    hangs = threads[-1].is_alive()
    new.cancel()
    stop.set()
    for thread in threads:
        thread.join()
verdict(hangs, f"the update still runs after 40 s: {hangs}")
