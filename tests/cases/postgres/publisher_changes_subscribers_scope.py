"""Right: a subscriber to spanclock.commits keeps a scope that it has chosen, so that its own stamps
follow those of the servers with which it shares that scope (P3, P13, P25).
Trigger: the publication is FOR ALL TABLES, both chose 'cluster', and the publisher then calls
use_scope('site'). In the control it doesn't."""

import sys

from pg import databases, one
from world import until, verdict

COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'"

with databases() as (world, server):
    source = server("a")
    old, db = source.ledger(), server("b", "wal_retrieve_retry_interval = 200ms").connect()
    old.execute("CREATE PUBLICATION everything FOR ALL TABLES")
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{source.dsn}' PUBLICATION everything")
    until(lambda: one(db, COPYING) == 0, 40, "no copy")
    if sys.argv[1:] != ["control"]:
        old.execute("CALL spanclock.use_scope('site')")
    old.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(db, "SELECT count(*) FROM entries"), 20, "no row arrived")
    scope = one(db, "SELECT scope FROM spanclock.timescale")
verdict(scope != "cluster", f"the subscriber chose 'cluster', and has '{scope}'")
