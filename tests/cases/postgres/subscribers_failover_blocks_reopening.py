"""Right: reopen_last_promotion reopens a former subscriber's past. It fails for an earlier
promotion only if the clock was not used between the two (docs/postgres.md, Replication).
Trigger: a subscriber that never stamps fails over to its standby, reads the clock there, and later
takes over from its publisher. In the control there is no failover."""

import sys

import psycopg
from pg import databases, one, present
from world import until, verdict

control = sys.argv[1:] == ["control"]
ROWS = "SELECT count(*) FROM entries"
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new = source.ledger(), target.connect()
    old.execute("INSERT INTO entries VALUES (10)")
    old.execute(
        """CREATE PUBLICATION books
           FOR TABLE entries, spanclock.commits, spanclock.gaps, spanclock.timescale"""
    )
    new.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    new.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(new, READY), 20, "no first copy")
    present(new)
    if not control:
        standby = server("c", copy_of=target)
        target.crash()
        new = standby.connect()
        new.execute("SELECT pg_promote()")
    present(new)
    old.execute("INSERT INTO entries VALUES (20)")
    until(lambda: one(new, ROWS) == 2, 20, "the subscription doesn't go on")
    new.execute("DROP SUBSCRIPTION books")
    try:
        new.execute("CALL spanclock.reopen_last_promotion()")
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        verdict(True, str(error))
verdict(False, "reopened")
