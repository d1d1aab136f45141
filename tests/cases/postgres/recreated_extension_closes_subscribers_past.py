"""Right: dropping the extension gives up the past, but not the times after the next one has read
the clock. reopen_last_promotion reopens those on a former subscriber (P34).
Trigger: a subscriber is set up afresh in a database that has dropped the extension. It follows its
publisher's scope, reads the clock, and later takes over. In the control the database is new."""

import sys

from pg import answer, databases, one, present
from pg_scenes import STAMPED, commit_and_show
from world import until, verdict

READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
TABLES = "entries, spanclock.commits, spanclock.timescale"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    publisher, db = source.ledger(), target.connect()
    if sys.argv[1:] != ["control"]:
        target.ledger()
        db.execute("CALL spanclock.discard_snapshots(); DROP TABLE entries")
        db.execute("CALL spanclock.discard_snapshots(); DROP EXTENSION spanclock")
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    publisher.execute(f"CREATE PUBLICATION books FOR TABLE {TABLES}")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(db, READY), 30, "no first copy")
    present(db)
    at, shown = commit_and_show(publisher, 10)
    until(lambda: one(db, STAMPED) == 1, 30, "no row")
    db.execute("DROP SUBSCRIPTION books")
    db.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(db, at)
verdict(again != shown, f"the publisher showed {shown}, and the reopened subscriber {again}")
