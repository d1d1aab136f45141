"""Right: a subscriber to spanclock.commits gets its publisher's commits (P25), and each transaction
has a number of its own (P2).
Trigger: it has made stamped commits of its own before it subscribes. The control makes none."""

import sys

from pg import databases, one
from world import until, verdict

COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"
ERRORS = "SELECT sync_error_count FROM pg_stat_subscription_stats"

with databases() as (world, server):
    source = server("a")
    old, db = source.ledger(), server("b", "wal_retrieve_retry_interval = 200ms").ledger()
    for _ in range(100):
        old.execute("INSERT INTO entries VALUES (1)")
        if sys.argv[1:] != ["control"]:
            db.execute("INSERT INTO entries VALUES (2)")
    old.execute("CREATE PUBLICATION stamps FOR TABLE spanclock.commits")
    db.execute(f"CREATE SUBSCRIPTION stamps CONNECTION '{source.dsn}' PUBLICATION stamps")
    until(lambda: not one(db, COPYING) or one(db, ERRORS) >= 3, 30, "the subscriber is slow")
    left, errors = one(db, COPYING), one(db, ERRORS)
verdict(bool(left), f"after {errors} errors, {left} tables are not in sync")
