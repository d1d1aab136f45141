"""Right: a former subscriber to the stamps refuses all times before its first use of the clock
after the subscription, and so does a copy of one (docs/postgres.md, Replication; P5).
Trigger: the subscription was made with enabled = false, and the database is copied with CREATE
DATABASE TEMPLATE before any stamp has arrived. In the control the subscription is dropped first."""

import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    source, target = server("a"), server("b")
    old, admin = source.ledger(), target.connect()
    old.execute("INSERT INTO entries VALUES (10)")
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    shown = answer = snapshot(old, at := present(old))
    admin.execute("CREATE DATABASE fed")
    with psycopg.connect(target.dsn, dbname="fed", autocommit=True) as db:
        db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
        db.execute("CALL spanclock.use_scope('cluster')")
        db.execute(
            f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
                WITH (enabled = false)"""
        )
        if control:
            db.execute("DROP SUBSCRIPTION books")
    admin.execute("CREATE DATABASE twin TEMPLATE fed")
    try:
        answer = snapshot(psycopg.connect(target.dsn, dbname="twin", autocommit=True), at)
    except (psycopg.errors.SnapshotTooOld, psycopg.errors.FeatureNotSupported):
        verdict(False, "the copy refuses")
verdict(answer != shown, f"the publisher showed {shown}, and the subscriber's copy {answer}")
