"""Right: a whole dump restores (P27, P29), and a subscriber to a publication of the stamps refuses
read_at (P25). So it never gives another snapshot than its publisher for the same time (P5).
Trigger: the publisher moves to a new server by pg_dump, with no writes meanwhile. The subscription
is pointed there, and refreshed. In the control, spanclock.commits is added to the publication
again."""

import sys

import psycopg
from pg import databases, one, present, snapshot
from pg_scenes import dump, restore
from world import until, verdict

control = sys.argv[1:] == ["control"]
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
TABLES = "entries, spanclock.commits"

with databases() as (world, server):
    old, new, target = server("a"), server("b"), server("c", "wal_retrieve_retry_interval = 200ms")
    publisher, db = old.ledger(), target.connect()
    publisher.execute(
        f"INSERT INTO entries VALUES (10); CREATE PUBLICATION books FOR TABLE {TABLES}"
    )
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{old.dsn}' PUBLICATION books")
    until(lambda: one(db, READY), 30, "no first copy")
    archive = dump(old.dsn)
    old.crash()
    publisher = restore(archive, new)
    present(publisher)
    if control:
        publisher.execute(f"ALTER PUBLICATION books SET TABLE {TABLES}")
    print("published:", one(publisher, "SELECT array_agg(tablename) FROM pg_publication_tables"))
    publisher.execute("SELECT pg_create_logical_replication_slot('books', 'pgoutput')")
    db.execute(f"ALTER SUBSCRIPTION books CONNECTION '{new.dsn}'")
    db.execute("ALTER SUBSCRIPTION books REFRESH PUBLICATION WITH (copy_data = false)")
    publisher.execute("INSERT INTO entries VALUES (20)")
    until(lambda: one(db, "SELECT count(*) FROM entries") == 2, 30, "the subscription is stopped")
    shown = snapshot(publisher, at := present(db))
    try:
        answer = snapshot(db, at)
    except (psycopg.errors.FeatureNotSupported, psycopg.errors.SnapshotTooOld):
        verdict(False, "the subscriber refuses")
verdict(answer != shown, f"the publisher shows {shown}, and the subscriber {answer}")
