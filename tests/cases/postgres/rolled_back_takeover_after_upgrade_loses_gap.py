"""Right: a former subscriber to the stamps refuses all times before its first use of the clock
after the subscription (P36), since it may lack the publisher's commits (P5).
Trigger: after pg_upgrade, a script that drops the subscription and reads the clock is tried in a
transaction that is rolled back, and is run for good later. In the control there is no such try."""

import sys

import psycopg
from pg import databases, present, snapshot, upgrade
from pg_scenes import fed_subscriber
from world import verdict

control = sys.argv[1:] == ["control"]
TAKE_OVER = """ALTER SUBSCRIPTION books SET (slot_name = NONE); DROP SUBSCRIPTION books;
               SELECT spanclock.now()"""

with databases() as (world, server):
    source, old, new = server("a"), server("b", "wal_retrieve_retry_interval = 200ms"), server("c")
    publisher, db = fed_subscriber(source, old)
    upgrade(old, new)
    db = new.connect()
    if not control:
        try:
            db.execute(f"BEGIN; {TAKE_OVER}")
        except psycopg.Error as error:
            print("the try was refused with", error.sqlstate)
        db.execute("ROLLBACK")
    publisher.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(publisher, at := present(publisher))
    for statement in TAKE_OVER.split(";"):
        db.execute(statement)
    try:
        again = snapshot(db, at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the former subscriber refuses that time")
verdict(again != shown, f"the publisher showed {shown}, and the former subscriber shows {again}")
