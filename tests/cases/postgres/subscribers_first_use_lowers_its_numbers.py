"""Right: a subscriber to spanclock.commits gives out no number that its publisher will (P2, P25).
Trigger: it first uses the clock after the first copy of the stamps. The control does so before."""

import sys

from pg import databases, one
from world import until, verdict

COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"
USE = "CALL spanclock.use_scope('cluster')"

with databases() as (world, server):
    source = server("a")
    old, db = source.ledger(), server("b").connect()
    db.execute("CREATE EXTENSION spanclock")
    if sys.argv[1:] == ["control"]:
        db.execute(USE)
    old.execute("CREATE PUBLICATION books FOR TABLE spanclock.commits")
    published = one(old, "SELECT spanclock.txn()")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(db, COPYING) == 0, 40, "no copy")
    db.execute(USE)
    lead = one(db, "SELECT spanclock.txn()") - published
verdict(lead < 10**12, f"the subscriber's number is {lead} above its publisher's")
