"""Right: a subscriber to the stamps refuses read_at, so that no snapshot changes as commits arrive
(P5, P25). Once its subscription is dropped, it gives snapshots.
Trigger: it goes through pg_upgrade, which keeps a subscription but not its list of tables, and is
read before that is refreshed. In the control the refresh comes first."""

import sys

import psycopg
from pg import databases, one, present, snapshot, upgrade
from world import until, verdict

control = sys.argv[1:] == ["control"]
ROWS = "SELECT count(*) FROM entries JOIN spanclock.commits USING (txn)"


def resume(db: psycopg.Connection) -> None:
    db.execute("ALTER SUBSCRIPTION books SET (slot_name = 'books')")
    db.execute("ALTER SUBSCRIPTION books ENABLE")
    db.execute("ALTER SUBSCRIPTION books REFRESH PUBLICATION WITH (copy_data = false)")


with databases() as (world, server):
    source, old, new = server("a"), server("b"), server("c", "wal_retrieve_retry_interval = 200ms")
    publisher, db = source.ledger(), old.connect()
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    publisher.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(db, ROWS) == 1, 30, "no row")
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
