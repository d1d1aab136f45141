"""Right: a database without a subscription gives snapshots from its first use of the clock on
(P5, P25; docs/postgres.md, Replication).
Trigger: a subscriber to the stamps is copied with CREATE DATABASE TEMPLATE, which copies no
subscription. Then the original's is dropped too. In the control it is dropped before the copy."""

import sys

import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

control = sys.argv[1:] == ["control"]
COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, admin = source.ledger(), target.connect()
    old.execute("INSERT INTO entries VALUES (10)")
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")

    def connect(name: str) -> psycopg.Connection:
        return psycopg.connect(target.dsn, dbname=name, autocommit=True)

    admin.execute("CREATE DATABASE fed")
    with connect("fed") as db:
        db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
        db.execute("CALL spanclock.use_scope('cluster')")
        db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
        until(lambda: one(db, COPYING) == 0, 30, "no copy")
        db.execute("DROP SUBSCRIPTION books" if control else "ALTER SUBSCRIPTION books DISABLE")
    admin.execute("CREATE DATABASE twin TEMPLATE fed")
    connect("fed").execute("DROP SUBSCRIPTION IF EXISTS books")
    twin = connect("twin")
    try:
        answer = snapshot(twin, present(twin))
    except psycopg.errors.FeatureNotSupported as error:
        answer = error.diag.message_primary
    count = one(twin, "SELECT count(*) FROM pg_subscription")
verdict(answer != [10], f"with {count} subscriptions on the server, the copy gave: {answer}")
