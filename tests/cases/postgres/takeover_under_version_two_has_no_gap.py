"""Right: a former subscriber to the stamps refuses all times before its first use of the clock
after the subscription (P36), since it may lack the publisher's commits (P5).
Trigger: it is at version 2 of the extension when its subscription is dropped, and is updated before
any use. In the control it is updated before the drop."""

import sys

import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

control = sys.argv[1:] == ["control"]
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
STEPS = ["DROP SUBSCRIPTION books", "ALTER EXTENSION spanclock UPDATE"]

with databases() as (world, server):
    source, db = server("a"), server("b", "wal_retrieve_retry_interval = 200ms").connect()
    publisher = source.ledger()
    publisher.execute("INSERT INTO entries VALUES (10)")
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db.execute(
        "CREATE EXTENSION spanclock VERSION '2'; CREATE TABLE entries (amount int, txn int8)"
    )
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(db, READY), 30, "no first copy")
    db.execute("ALTER SUBSCRIPTION books DISABLE")
    until(lambda: not one(db, "SELECT count(pid) FROM pg_stat_subscription"), 30, "still running")
    publisher.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(publisher, at := present(publisher))
    try:
        for step in reversed(STEPS) if control else STEPS:
            db.execute(step)
        again = snapshot(db, at)
    except psycopg.Error as error:
        verdict(False, f"refused with {error.sqlstate}")
verdict(again != shown, f"the publisher showed {shown}, and the former subscriber shows {again}")
