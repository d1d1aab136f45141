"""Right: a subscriber to all tables gets its publisher's rows and stamps.
Trigger: a database is seeded from a dump, and publishes all its tables to a third, in binary. Then
it subscribes to the original, which adds a row to spanclock.manifest. In the control the third
database's subscription is in text."""

import sys

from pg import databases, one
from pg_scenes import STAMPED, dump, restore
from world import until, verdict

READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
ERRORS = "SELECT apply_error_count FROM pg_stat_subscription_stats"

with databases() as (world, server):
    a, b, c = (server(name, "wal_retrieve_retry_interval = 200ms") for name in "abc")
    first, third = a.ledger(), c.ledger()
    first.execute("INSERT INTO entries VALUES (10)")
    second = restore(dump(a.dsn), b)
    first.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    second.execute("CREATE PUBLICATION everything FOR ALL TABLES")
    third.execute(
        f"""CREATE SUBSCRIPTION reports CONNECTION '{b.dsn}' PUBLICATION everything
            WITH (binary = {sys.argv[1:] != ["control"]})"""
    )
    until(lambda: one(third, READY), 30, "no first copy")
    second.execute(
        f"CREATE SUBSCRIPTION books CONNECTION '{a.dsn}' PUBLICATION books WITH (copy_data = false)"
    )
    first.execute("INSERT INTO entries VALUES (20)")
    until(lambda: one(third, STAMPED) == 2 or one(third, ERRORS) >= 3, 30, "no row")
    rows, errors = one(third, STAMPED), one(third, ERRORS)
verdict(rows != 2, f"after {errors} errors, the subscriber has {rows} of 2 rows")
