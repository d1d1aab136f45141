"""Right: the update waits for prepared transactions and holds up new ones meanwhile, and so ends
once the publisher has resolved them (docs/postgres.md, Update: "logical subscribers first").
Trigger: a subscriber of version 2 has two_phase. It is updated between a transfer's PREPARE
TRANSACTION and its COMMIT PREPARED, and the publisher makes one other commit in between.
In the control that commit comes after the COMMIT PREPARED."""

import contextlib
import sys
import threading

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
READY = "SELECT subtwophasestate = 'e' FROM pg_subscription"
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"
ROWS = "SELECT count(*) FROM entries"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new = source.ledger(), target.connect()
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps")
    new.execute("CREATE EXTENSION spanclock VERSION '2'")
    new.execute("CREATE TABLE entries (amount int, txn bigint)")
    new.execute(
        f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books WITH (two_phase)"
    )
    old.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(new, READY), 30, "no two_phase")
    old.execute("BEGIN; INSERT INTO entries VALUES (20)")
    old.execute("CALL spanclock.commit_at(%s)", [one(old, "CALL spanclock.propose()")])
    old.execute("PREPARE TRANSACTION 'transfer'")
    until(lambda: one(new, "SELECT count(*) FROM pg_prepared_xacts"), 20, "nothing is prepared")

    updater = target.connect()

    def update() -> None:
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            updater.execute("ALTER EXTENSION spanclock UPDATE")

    call = threading.Thread(target=update)
    call.start()
    until(lambda: one(new, WAITING) or not call.is_alive(), 20, "no call")
    steps = ["INSERT INTO entries VALUES (30)", "COMMIT PREPARED 'transfer'"]
    for step in reversed(steps) if control else steps:
        old.execute(step)
    until(lambda: one(new, ROWS) == 3, 15)
    call.join(1)
    rows, hangs = one(new, ROWS), call.is_alive()
    updater.cancel()
    call.join()
verdict(rows != 3 or hangs, f"the subscriber has {rows} of 3 rows; the update hangs: {hangs}")
