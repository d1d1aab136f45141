"""Right: if read_at was called in a database, its ledgers take no publisher's rows until a
superuser calls discard_snapshots (docs/postgres.md, "Restoring"; P5).
Trigger: its only snapshot is of a time that commits have closed already, and the server crashes
right after it. In the control a checkpoint comes between. The WAL writer is slowed only to make the
case repeat: with the defaults it is wrong too, but not each time."""

import sys

from pg import REFUSAL, answer, databases, one, present, snapshot
from pg_scenes import STAMPED
from world import until, verdict

ERRORS = "SELECT sync_error_count FROM pg_stat_subscription_stats"
CLOSED = "SELECT closed_ns FROM spanclock.marks"

with databases() as (world, server):
    source = server("a")
    target = server("b", "wal_retrieve_retry_interval = 200ms", "wal_writer_delay = 10s")
    publisher, db = source.ledger(), target.ledger()
    publisher.execute("INSERT INTO entries VALUES (20)")
    db.execute("INSERT INTO entries VALUES (10)")
    at = present(db)
    until(lambda: present(db) and one(db, CLOSED) > at, 20, "the time stays open")
    db.execute("CHECKPOINT")  # or anything else that flushes the mark
    shown = snapshot(db, at)
    if sys.argv[1:] == ["control"]:
        db.execute("CHECKPOINT")
    target.crash()
    target.start()
    db = target.connect()
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(db, STAMPED) == 2 or one(db, ERRORS) >= 3, 30, "the subscriber is slow")
    db.execute("DROP SUBSCRIPTION books")
    db.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"a snapshot that had given {shown} now gives {again}")
