"""Right: use_scope holds up commits only until the new time is past, and a subscriber may choose a
scope (docs/postgres.md, Replication and Reference).
Trigger: a subscription to the stamps has two_phase. use_scope is called on the subscriber between
a transfer's PREPARE TRANSACTION and its COMMIT PREPARED, and the publisher makes one other commit
in between. In the control that commit comes after the COMMIT PREPARED."""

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
    new.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    new.execute(
        f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books WITH (two_phase)"
    )
    old.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(new, READY), 30, "no two_phase")
    old.execute("BEGIN; INSERT INTO entries VALUES (20)")
    old.execute("CALL spanclock.commit_at(%s)", [one(old, "CALL spanclock.propose()")])
    old.execute("PREPARE TRANSACTION 'transfer'")
    until(lambda: one(new, "SELECT count(*) FROM pg_prepared_xacts"), 20, "nothing is prepared")

    chooser = target.connect()

    def choose() -> None:
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            chooser.execute("CALL spanclock.use_scope('cluster')")

    call = threading.Thread(target=choose)
    call.start()
    until(lambda: one(new, WAITING) or not call.is_alive(), 20, "no call")
    steps = ["INSERT INTO entries VALUES (30)", "COMMIT PREPARED 'transfer'"]
    for step in reversed(steps) if control else steps:
        old.execute(step)
    until(lambda: one(new, ROWS) == 3, 15)
    call.join(1)
    rows, hangs = one(new, ROWS), call.is_alive()
    chooser.cancel()
    call.join()
verdict(rows != 3 or hangs, f"the subscriber has {rows} of 3 rows; use_scope hangs: {hangs}")
