"""Right: only stamps that no ledger refers to may be deleted (P15), in any session_replication_role
(P20). So each row of a ledger keeps its stamp, and a seeded subscriber can take over (P36, P38).
Trigger: the publisher drops an old partition under discard_snapshots, and deletes its stamps. The
subscriber keeps that partition, as an archive. In the control the publisher leaves the stamps."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
HAS = "SELECT count(*) FROM entries WHERE amount = %s"
UNSTAMPED = "SELECT amount FROM entries WHERE txn NOT IN (SELECT txn FROM spanclock.commits)"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    publisher, db = source.ledger("(amount int) PARTITION BY LIST (amount)"), target.connect()
    publisher.execute("CREATE TABLE old PARTITION OF entries FOR VALUES IN (10)")
    publisher.execute("CREATE TABLE new PARTITION OF entries DEFAULT")
    publisher.execute("INSERT INTO entries VALUES (10)")
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", source.dsn])
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", target.dsn], input=dump, check=True)
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db.execute(
        f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books"
        " WITH (copy_data = false)"
    )
    publisher.execute("INSERT INTO entries VALUES (20)")
    until(lambda: one(db, HAS, 20), 30, "no row")
    publisher.execute("CALL spanclock.discard_snapshots(); DROP TABLE old")
    if not control:
        publisher.execute(
            "DELETE FROM spanclock.commits WHERE txn NOT IN (SELECT txn FROM entries)"
        )
    publisher.execute("INSERT INTO entries VALUES (30)")
    until(lambda: one(db, HAS, 30), 10)  # it may stop instead
    unstamped = [row[0] for row in db.execute(UNSTAMPED)]
    db.execute("DROP SUBSCRIPTION books")
    try:
        db.execute("INSERT INTO entries VALUES (40)")
        print("after the takeover it shows", snapshot(db, present(db)))
    except psycopg.Error as error:
        print(f"the takeover fails with {error.sqlstate}: {error.diag.message_primary}")
verdict(unstamped, f"rows of the subscriber's ledger that have lost their stamps: {unstamped}")
