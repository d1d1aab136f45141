"""Right: a snapshot never changes, and a subscriber to the stamps gives none (P5, P25). Once its
subscription is dropped it gives them, but not those of a past that it may lack.
Trigger: the subscription has lost its list of tables, and the database is read before that is
refreshed. It was restored from a dump, or went through pg_upgrade at version 1 or 2, and may have
been updated since. In the control the refresh comes first."""

import signal
import subprocess
import sys

import psycopg
from pg import Server, databases, one, present, snapshot, upgrade, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
ROWS = "SELECT count(*) FROM entries JOIN spanclock.commits USING (txn)"
ACTIVE = "SELECT bool_or(active) FROM pg_replication_slots"
REFUSALS = psycopg.errors.FeatureNotSupported, psycopg.errors.SnapshotTooOld
# Each subscriber's version, whether its table is a ledger, and what happens to it.
SUBSCRIBERS = {
    "restored_3": ("3", False, "dump"),
    "restored_2": ("2", False, "dump"),
    "upgraded_2": ("2", False, "upgrade"),
    "upgraded_1": ("1", True, "upgrade"),
    "updated_2": ("2", False, "update"),
    "updated_1": ("1", True, "update"),
}


def connect(to: Server, name: str) -> psycopg.Connection:
    return psycopg.connect(to.dsn, dbname=name, autocommit=True)


def answer(db: psycopg.Connection, at: int) -> list[int] | None:
    try:
        return snapshot(db, at)
    except REFUSALS:
        return None


def resume(db: psycopg.Connection, name: str) -> None:
    db.execute(f"ALTER SUBSCRIPTION {name} ENABLE")
    db.execute(f"ALTER SUBSCRIPTION {name} REFRESH PUBLICATION WITH (copy_data = false)")


with databases() as (world, server):
    settings = "max_logical_replication_workers = 20", "max_worker_processes = 30", "fsync = off"
    settings += "max_replication_slots = 30", "max_wal_senders = 30"
    settings += ("wal_retrieve_retry_interval = 200ms",)
    source, old, new = (server(name, *settings) for name in "abc")
    publisher, dumps, wrong = source.ledger(), {}, []
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    for name, (version, is_ledger, _) in SUBSCRIBERS.items():
        old.connect().execute(f"CREATE DATABASE {name}")
        with connect(old, name) as db:
            db.execute(f"CREATE EXTENSION spanclock VERSION '{version}'")
            db.execute("CALL spanclock.use_scope('cluster'); CREATE TABLE entries (amount int)")
            db.execute(
                "CALL spanclock.make_ledger('entries')"
                if is_ledger
                else "ALTER TABLE entries ADD txn bigint"
            )
            db.execute(
                f"""CREATE SUBSCRIPTION {name} CONNECTION '{source.dsn}' PUBLICATION books
                    WITH (copy_data = false)"""
            )
    publisher.execute("INSERT INTO entries VALUES (10)")
    for name, (_, _, fate) in SUBSCRIBERS.items():
        with connect(old, name) as db:
            until(lambda: one(db, ROWS) == 1, 30, "no row")
            if fate == "dump":
                dumps[name] = subprocess.check_output([where("bindir") / "pg_dump", db.info.dsn])
                db.execute(f"ALTER SUBSCRIPTION {name} DISABLE")
                db.execute(f"ALTER SUBSCRIPTION {name} SET (slot_name = NONE)")
                db.execute(f"DROP SUBSCRIPTION {name}")
    # Or the publisher would send that commit again.
    sent = one(publisher, "SELECT pg_current_wal_flush_lsn()")
    for stopping in old, new:
        stopping.process.send_signal(signal.SIGINT)
        stopping.process.wait()
    until(lambda: not one(publisher, ACTIVE), 20, "a slot stays in use")
    for name in SUBSCRIBERS:
        publisher.execute("SELECT pg_replication_slot_advance(%s, %s)", [name, sent])
    upgrade(old, new)
    for name, text in dumps.items():
        new.connect().execute(f"DROP DATABASE {name}")
        new.connect().execute(f"CREATE DATABASE {name}")
        restore = [where("bindir") / "psql", "-qv", "ON_ERROR_STOP=1", f"{new.dsn} dbname={name}"]
        subprocess.run(restore, input=text, capture_output=True, check=True)
    copies = {name: connect(new, name) for name in SUBSCRIBERS}
    for name, db in copies.items():
        if control:
            resume(db, name)
        if SUBSCRIBERS[name][2] == "update":
            db.execute("ALTER EXTENSION spanclock UPDATE")
        present(db)
    publisher.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(publisher, at := present(publisher))
    for name, db in copies.items():
        if (early := answer(db, at)) not in (shown, None):
            wrong.append(f"{name} gave {early}")
        if not control:
            resume(db, name)
    # A worker that has no tables yet passes over what it gets, so 20 may never arrive.
    for amount, (name, db) in enumerate(copies.items(), 30):

        def gets_rows() -> bool:
            publisher.execute("INSERT INTO entries VALUES (%s)", [amount])
            return bool(one(db, ROWS + " WHERE amount >= 30"))

        if not until(gets_rows, 20):
            wrong.append(f"{name} gets no rows")
        db.execute(f"DROP SUBSCRIPTION {name}")
        if SUBSCRIBERS[name][2] != "upgrade" and answer(db, at) not in (shown, None):
            wrong.append(f"{name} gave other rows after its takeover")
        db.execute("ALTER EXTENSION spanclock UPDATE")  # below version 4, any gap stops snapshots
        if 10 not in (answer(db, present(db)) or []):
            wrong.append(f"{name} gives no snapshot after its takeover")
verdict(bool(wrong), f"the publisher showed {shown}; " + ("; ".join(wrong) or "none differed"))
