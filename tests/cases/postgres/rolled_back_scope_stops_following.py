"""Right: a subscriber that has chosen no scope follows a published spanclock.timescale, and what is
rolled back chooses none (docs/postgres.md, Replication).
Trigger: on the subscriber, use_scope is called in a transaction that rolls back. Then the publisher
changes its scope. In the control the transaction is empty."""

import sys

from pg import databases, one
from world import until, verdict

SCOPE = "SELECT string_agg(scope, ',') FROM spanclock.timescale"
COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new = source.ledger(), target.connect()
    old.execute("CREATE PUBLICATION books FOR ALL TABLES")
    new.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    new.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(new, COPYING) == 0, 30, "no copy")
    new.execute("BEGIN")
    if sys.argv[1:] != ["control"]:
        new.execute("CALL spanclock.use_scope('site')")
    new.execute("ROLLBACK")
    old.execute("CALL spanclock.use_scope('site')")
    old.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(new, "SELECT count(*) FROM entries") == 1, 20, "no row")
    scopes = one(old, SCOPE), one(new, SCOPE)
verdict(scopes[0] != scopes[1], f"the publisher's scope and the subscriber's: {scopes}")
