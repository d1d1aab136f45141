"""Right: a former subscriber to the stamps, or a subscriber's dump, refuses all times before its
first use of the clock after the subscription (P36), since it may lack the publisher's commits (P5).
Trigger: a subscriber is restored from its dump, and the restore is ended with spanclock.now(), as
the manual says. Its subscription is dropped later, when the publisher is lost. In the control the
clock is not read before the drop."""

import sys

import psycopg
from pg import databases, present, snapshot
from pg_scenes import dump, fed_subscriber, restore
from world import verdict

control = sys.argv[1:] == ["control"]


def answer(db, at):
    try:
        return snapshot(db, at)
    except (psycopg.errors.SnapshotTooOld, psycopg.errors.FeatureNotSupported):
        return "a refusal"


with databases() as (world, server):
    source, old, new = server("a"), server("b", "wal_retrieve_retry_interval = 200ms"), server("c")
    publisher, db = fed_subscriber(source, old)
    archive = dump(old.dsn)
    old.crash()
    db = restore(archive, new)
    if not control:
        present(db)
    publisher.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(publisher, at := present(publisher))
    before = answer(db, at)
    source.crash()
    db.execute("ALTER SUBSCRIPTION books SET (slot_name = NONE)")
    db.execute("DROP SUBSCRIPTION books")
    after = answer(db, at)
verdict(
    after not in (shown, "a refusal"),
    f"the publisher showed {shown}. The subscriber gave {before}, and after the drop gives {after}",
)
