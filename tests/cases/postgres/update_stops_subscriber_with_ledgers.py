"""Right: an update keeps a subscription working, or fails and changes nothing (docs/postgres.md,
Update: "logical subscribers first"; Restoring: a seeded subscriber's ledgers take the publisher's
rows until a stamp of its own).
Trigger: a subscriber of version 1 has the same schema as its publisher, so its table is a ledger.
It never writes. It is updated. In the control it stays at version 1."""

import sys

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
ROWS = "SELECT count(*) FROM entries"
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new = source.connect(), target.connect()
    for db in old, new:
        db.execute("CREATE EXTENSION spanclock VERSION '1'; CREATE TABLE entries (amount int)")
        db.execute("CALL spanclock.use_scope('cluster')")
        db.execute("CALL spanclock.make_ledger('entries')")
    old.execute("INSERT INTO entries VALUES (10)")
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    new.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    old.execute("INSERT INTO entries VALUES (20)")
    until(lambda: one(new, ROWS) == 2, 20, "the subscription never worked")
    until(lambda: one(new, READY), 20, "no first copy")
    if not control:
        try:
            new.execute("ALTER EXTENSION spanclock UPDATE")
        except psycopg.Error as error:
            print("the update is refused:", error)
    old.execute("INSERT INTO entries VALUES (30)")
    until(lambda: one(new, ROWS) == 3, 10)
    rows = one(new, ROWS)
    errors = one(new, "SELECT apply_error_count FROM pg_stat_subscription_stats")
verdict(rows != 3, f"the subscriber has {rows} of 3 rows, and its worker has failed {errors} times")
