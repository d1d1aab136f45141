"""Right: a copy of a subscriber refuses the times at which it may lack commits, and
reopen_last_promotion reopens a former subscriber's past (docs/postgres.md, Replication).
Trigger: other sessions go on reading the clock while CREATE SUBSCRIPTION commits. Stamped commits
do as well. In the control there are no such sessions."""

import sys
import threading

import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

control = sys.argv[1:] == ["control"]
ROWS = "SELECT count(*) FROM entries"


def read(db: psycopg.Connection, at: int) -> list[int] | None:
    try:
        return snapshot(db, at)
    except psycopg.errors.SnapshotTooOld:
        return None


with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, admin = source.ledger(), target.connect()
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps")
    admin.execute("CREATE DATABASE books")

    def connect(name: str) -> psycopg.Connection:
        return psycopg.connect(target.dsn, dbname=name, autocommit=True)

    new = connect("books")
    new.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    new.execute("CALL spanclock.use_scope('cluster')")
    snapshot(new, early := present(new))
    stop = threading.Event()
    reads: list[int] = []

    def poll() -> None:
        with connect("books") as db:
            while not stop.is_set():
                reads.append(present(db))

    pollers = [threading.Thread(target=poll) for _ in range(0 if control else 4)]
    for poller in pollers:
        poller.start()
    until(lambda: control or len(reads) > 500, 20, "no reads")
    new.execute(
        f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books"
        " WITH (enabled = false, copy_data = false)"
    )
    stop.set()
    for poller in pollers:
        poller.join()
    print("gaps of the subscriber:", new.execute("TABLE spanclock.gaps").fetchall())
    old.execute("INSERT INTO entries VALUES (10)")
    original = snapshot(old, at := present(old))
    new.close()
    admin.execute("CREATE DATABASE copy TEMPLATE books")
    copied = read(connect("copy"), at)

    new = connect("books")
    new.execute("ALTER SUBSCRIPTION books ENABLE")
    until(lambda: one(new, ROWS) == 1, 20, "the subscription never worked")
    new.execute("DROP SUBSCRIPTION books")
    new.execute("CALL spanclock.reopen_last_promotion()")
    reopened = read(new, early) is not None
verdict(
    copied not in (None, original) or not reopened,
    f"the publisher has {original}, the copy {copied}; the past is reopened: {reopened}",
)
