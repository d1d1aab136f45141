"""Right: a subscriber to the stamps refuses read_at, so that no snapshot changes as commits arrive
(P5, P25). Once its subscription is dropped, it gives snapshots.
Trigger: it goes through pg_upgrade, which keeps a subscription but not its list of tables, and is
read before that is refreshed. In the control the refresh comes first."""

import sys

import psycopg
from pg import databases, present, snapshot, upgrade
from pg_scenes import fed_subscriber
from world import verdict

control = sys.argv[1:] == ["control"]


def resume(db: psycopg.Connection) -> None:
    db.execute("ALTER SUBSCRIPTION books SET (slot_name = 'books')")
    db.execute("ALTER SUBSCRIPTION books ENABLE")
    db.execute("ALTER SUBSCRIPTION books REFRESH PUBLICATION WITH (copy_data = false)")


with databases() as (world, server):
    source, old, new = server("a"), server("b"), server("c", "wal_retrieve_retry_interval = 200ms")
    publisher, db = fed_subscriber(source, old)
    upgrade(old, new)
    db = new.connect()
    present(db)
    publisher.execute("INSERT INTO entries VALUES (20)")
    shown = answer = snapshot(publisher, at := present(publisher))
    if control:
        resume(db)
    try:
        answer = snapshot(db, at)
    except psycopg.errors.FeatureNotSupported:
        print("the subscriber refuses")
    db.execute("ALTER SUBSCRIPTION books DISABLE")
    db.execute("ALTER SUBSCRIPTION books SET (slot_name = NONE)")
    db.execute("DROP SUBSCRIPTION books")
    later = snapshot(db, present(db))
verdict(
    answer != shown or 10 not in later,
    f"the publisher showed {shown}, and the subscriber {answer}; after its takeover: {later}",
)
