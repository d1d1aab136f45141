"""Right: reopen_last_promotion fails if the gap may also cover an earlier loss, as when the clock
was not used between the two (P34), and no snapshot changes (P5).
Trigger: a former subscriber, with a ledger of its own, is lost. Its base backup is from before the
takeover, so the operator starts that and repeats the takeover: drop the subscription, and reopen.
In the control the backup is started as a standby and promoted."""

import contextlib
import sys

import psycopg
from pg import REFUSAL, answer, databases, one
from pg_scenes import STAMPED, commit_and_show
from world import until, verdict

control = sys.argv[1:] == ["control"]


def take_over(db):
    db.execute("ALTER SUBSCRIPTION books DISABLE; ALTER SUBSCRIPTION books SET (slot_name = NONE)")
    db.execute("DROP SUBSCRIPTION books")
    db.execute("CALL spanclock.reopen_last_promotion()")


with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    publisher, db = source.ledger(), target.ledger()
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    publisher.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(db, STAMPED) == 1, 30, "no row")
    source.crash()
    backup = server("c", copy_of=target)
    backup.crash()
    take_over(db)
    at, shown = commit_and_show(db, 20)
    target.crash()
    if not control:
        (backup.data / "standby.signal").unlink()
    backup.start()
    db = backup.promote() if control else backup.connect()
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        take_over(db)
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and its backup {again}")
