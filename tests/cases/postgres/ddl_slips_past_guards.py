"""Right: whatever would add, change or lose a past snapshot's rows is refused (P20, P22), and a
ledger has no children but partitions (P14).
Trigger: five kinds of DDL by a table's ordinary owner, which the guards let through. Each is a
function below, and has its own cause."""
import contextlib
import sys
import threading
import time

import psycopg
from pg import databases, one, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]


def attempt(db, *statements):
    with contextlib.suppress(psycopg.Error):
        for statement in () if control else statements:
            db.execute(statement)


def make_ledger(db):
    db.execute("CALL spanclock.make_ledger('entries')")


def type_without_rewrite(db, other):
    db.execute("CREATE TABLE entries AS SELECT -50 AS amount"), make_ledger(db)
    yield
    attempt(db, "ALTER TABLE entries ALTER amount TYPE oid")


def txn_replaced_through_a_parent(db, other):
    db.execute("CREATE TABLE entries AS SELECT 10 AS amount"), make_ledger(db)
    yield
    attempt(
        db,
        """CREATE TABLE parent (LIKE entries); ALTER TABLE entries INHERIT parent;
                   ALTER TABLE parent RENAME txn TO old;
                       ALTER TABLE parent ADD txn bigint DEFAULT -1""",
    )


def child_unseen_in_repeatable_read(db, other):
    db.execute("CREATE TABLE entries (amount int)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    attempt(other, "CREATE TABLE child () INHERITS (entries); INSERT INTO child VALUES (10)")
    make_ledger(db), db.execute("COMMIT")
    yield
    attempt(db, "DELETE FROM child")


def detach_queued_behind_make_ledger(db, other):
    db.execute(
        """CREATE TABLE entries (amount int) PARTITION BY LIST (amount);
                  CREATE TABLE part PARTITION OF entries FOR VALUES IN (10);
                      INSERT INTO entries VALUES (10)"""
    )
    db.execute("BEGIN"), make_ledger(db)
    holder = psycopg.connect(db.info.dsn, autocommit=True)
    threads = [
        threading.Thread(target=holder.execute, args=["BEGIN; LOCK TABLE entries IN SHARE MODE"]),
        threading.Thread(
            target=attempt, args=[other, "ALTER TABLE entries DETACH PARTITION part CONCURRENTLY"]
        ),
    ]
    for thread in threads:
        thread.start(), time.sleep(0.3)
    db.execute("COMMIT")
    yield
    threads[0].join(), holder.close(), threads[1].join()


def unqualified_trigger_keeps_old_numbers(db, other):
    number = one(db, "SELECT spanclock.txn()")
    db.execute("CREATE TABLE entries (amount int, txn bigint)")
    yield
    attempt(
        db,
        f"""INSERT INTO entries VALUES (777, {number}); SET LOCAL search_path = clerk, spanclock;
                    CREATE TRIGGER spanclock_change BEFORE UPDATE OR DELETE ON entries FOR EACH ROW
                        EXECUTE FUNCTION refuse_change()""",
    )


with databases() as (world, server):
    pg, changed = server("a"), []
    pg.connect().execute("CREATE USER clerk")
    for case in (
        type_without_rewrite,
        txn_replaced_through_a_parent,
        child_unseen_in_repeatable_read,
        detach_queued_behind_make_ledger,
        unqualified_trigger_keeps_old_numbers,
    ):
        pg.connect().execute(f"CREATE DATABASE {case.__name__}")
        dsn = pg.dsn.replace("dbname=postgres", f"dbname={case.__name__}")
        psycopg.connect(dsn, autocommit=True).execute(
            "CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster'); CREATE SCHEMA"
            " AUTHORIZATION clerk"
        )
        db, other = (
            psycopg.connect(dsn.replace("user=postgres", "user=clerk"), autocommit=True)
            for _ in range(2)
        )
        steps = case(db, other)
        try:
            next(steps)
        except psycopg.Error as error:
            print(case.__name__, "was refused:", error.sqlstate)
            continue
        at = present(db)
        before = snapshot(db, at)
        next(steps, None)
        if (after := snapshot(db, at)) != before:
            changed.append(f"{case.__name__} {before} -> {after}")
verdict(bool(changed), f"{len(changed)} of 5 changed a finished snapshot: " + "; ".join(changed))
