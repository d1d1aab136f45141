"""Right: a subscriber to spanclock.commits gets its publisher's tables, as in 0.3.0 (P25).
Trigger: the publication is FOR ALL TABLES, and the subscriber has called use_scope, as the manual's
steps for installing say. In the control it hasn't."""

import sys

from pg import databases, one
from world import until, verdict

COPYING = "SELECT array_agg(srrelid::regclass::text) FROM pg_subscription_rel WHERE srsubstate<>'r'"
ERRORS = "SELECT sync_error_count FROM pg_stat_subscription_stats"

with databases() as (world, server):
    source = server("a")
    old, db = source.ledger(), server("b", "wal_retrieve_retry_interval = 500ms").connect()
    old.execute("INSERT INTO entries VALUES (10)")
    old.execute("CREATE PUBLICATION everything FOR ALL TABLES")
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    if sys.argv[1:] != ["control"]:
        db.execute("CALL spanclock.use_scope('cluster')")
    db.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{source.dsn}' PUBLICATION everything")
    until(lambda: not one(db, COPYING) or one(db, ERRORS) >= 10, 40, "the subscriber is slow")
    left, errors = one(db, COPYING), one(db, ERRORS)
verdict(bool(left), f"after {errors} errors, these tables are not in sync: {left}")
