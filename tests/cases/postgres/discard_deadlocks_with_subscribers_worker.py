"""Right: an old partition can be dropped under discard_snapshots (P22), also on a subscriber to the
stamps, and its subscription goes on.
Trigger: a published row arrives between the discard and the drop. If the drop follows at once, the
worker fails. If it follows after deadlock_timeout, the drop does. In the control the row comes just
before the discard."""

import sys
import time

import psycopg
from pg import databases, one, present, snapshot
from pg_scenes import STAMPED
from world import until, verdict

control = "control" in sys.argv
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
ENABLED = "SELECT subenabled FROM pg_subscription"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    publisher, db = (s.ledger("(amount int) PARTITION BY LIST (amount)") for s in (source, target))
    for each in publisher, db:
        for n in 1, 2, 3:
            each.execute(f"CREATE TABLE p{n} PARTITION OF entries FOR VALUES IN ({n})")
    if "shown" in sys.argv:
        snapshot(db, present(db))
        db.execute("CALL spanclock.discard_snapshots()")
    publisher.execute(
        """CREATE PUBLICATION books FOR TABLE entries, spanclock.commits
           WITH (publish_via_partition_root)"""
    )
    db.execute(
        f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
            WITH (disable_on_error)"""
    )
    until(lambda: one(db, READY), 30, "no first copy")
    publisher.execute("INSERT INTO entries VALUES (1), (2)")
    until(lambda: one(db, STAMPED) == 2, 30, "no rows")
    failures = []

    def settle(rows):
        count = "SELECT count(*) FROM p3"
        until(lambda: one(db, count) == rows or not one(db, ENABLED), 30, "no row")

    for n, pause in (1, 2), (2, 0.3):
        if control:
            publisher.execute("INSERT INTO entries VALUES (3)")
            settle(n)
        db.execute("BEGIN; CALL spanclock.discard_snapshots()")
        if not control:
            publisher.execute("INSERT INTO entries VALUES (3)")
        time.sleep(pause)
        try:
            db.execute(f"DROP TABLE p{n}; COMMIT")
        except psycopg.errors.DeadlockDetected:
            db.execute("ROLLBACK")
            failures.append(f"the drop after {pause} s failed with a deadlock")
        settle(n)
        if not one(db, ENABLED):
            failures.append(f"the drop after {pause} s stopped the subscription")
verdict(bool(failures), "; ".join(failures) or "both drops worked, and the subscription goes on")
