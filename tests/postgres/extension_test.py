#!/usr/bin/python3
"""The PostgreSQL extension, installed from the build in $BUILD, on a live cluster."""

import itertools
import os
import re
import shutil
import subprocess
import time
import unittest
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from psycopg import errors, OperationalError
from servers import (Cluster, Connection, Postgres, install_extension, open_folder, pg_config,
                     value, wait_until)

SECOND = 10**9
STAMPED = "entries JOIN spanclock.commits USING (txn)"


def latest(db: Connection) -> int:
    return int(value(db, "SELECT latest_ns FROM spanclock.now()"))


def earliest(db: Connection) -> int:
    return int(value(db, "SELECT earliest_ns FROM spanclock.now()"))


def stamps(db: Connection) -> dict[int, int]:
    """Of every entry, by its amount. An entry that lacks one has None."""
    return {amount: stamp for amount, stamp in db.execute(
        "SELECT amount, stamp_ns FROM entries LEFT JOIN spanclock.commits USING (txn)")}


def snapshot(db: Connection, at_ns: int) -> list[int]:
    db.execute("CALL spanclock.read_at(%s)", [at_ns])
    return [row[0] for row in db.execute(
        f"SELECT amount FROM {STAMPED} WHERE stamp_ns <= %s ORDER BY amount", [at_ns])]


def propose_entry(db: Connection, amount: int, ahead_ns: int = 0) -> int:
    """Leaves a transaction open that will commit with the returned stamp."""
    db.execute(f"BEGIN; INSERT INTO entries VALUES ({amount})")
    stamp = int(value(db, "CALL spanclock.propose()")) + ahead_ns
    db.execute("CALL spanclock.commit_at(%s)", [stamp])
    return stamp


class Extension(unittest.TestCase):
    """Each test has a database of its own, with the ledger `entries`."""

    cluster: Cluster
    server: Postgres
    shared = ExitStack()

    @classmethod
    def setUpClass(cls) -> None:
        cls.addClassCleanup(cls.shared.close)
        build = Path(os.environ["BUILD"])
        cls.cluster = Cluster(cls.shared, build, "--hosts=2", "--sites=2", "--drift-ppm=100")
        for page in cls.cluster.pages:
            cls.cluster.await_scope(page, "site")
        cls.server = Postgres(cls.shared, install_extension(cls.shared, build),
                              cls.cluster.pages[0], "wal_writer_delay = 10s")

    def setUp(self) -> None:
        self.cleanup = self.enterContext(ExitStack())
        self.pool = self.enterContext(ThreadPoolExecutor(8))
        self.name = self.id().rsplit(".", 1)[1][:50]
        self.db = self.create_database(self.name)
        self.db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int)")
        self.db.execute("CALL spanclock.use_scope('site')")
        self.db.execute("CALL spanclock.make_ledger('entries')")
        self.other = self.connect()

    def create_database(self, name: str) -> Connection:
        with self.server.connect() as db:
            db.execute(f"CREATE DATABASE {name}")
        return self.connect(name)

    def connect(self, name: str = "", user: str = "bank") -> Connection:
        db = self.server.connect(name or self.name, user)
        self.addCleanup(db.close)
        return db

    def psql(self, database: str, script: str) -> str:
        return subprocess.check_output(
            [pg_config("--bindir") / "psql", "-XqAt", "-v", "ON_ERROR_STOP=1",
             self.server.conninfo(database)], input=script, text=True)

    def use_page(self, page: Path) -> None:
        def switch(to: Path) -> None:
            with self.server.connect() as db:
                db.execute("LOAD 'spanclock'")
                db.execute(f"ALTER SYSTEM SET spanclock.page = '{to}'")
                db.execute("SELECT pg_reload_conf()")
                wait_until(lambda: value(db, "SHOW spanclock.page") == str(to), "the reload")

        self.addCleanup(switch, self.cluster.pages[0])
        switch(page)
        for db in self.db, self.other:
            wait_until(lambda: value(db, "SHOW spanclock.page") == str(page), "the reload")

    def commit_slowly(self, amount: int, ahead_ns: int) -> "Future[Any]":
        """Returns once self.db's commit has added its stamp, and so is in its wait."""
        pid = self.db.info.backend_pid
        propose_entry(self.db, amount, ahead_ns)
        commit = self.pool.submit(self.db.execute, "COMMIT")
        wait_until(lambda: value(self.other, """SELECT count(*) FROM pg_locks
            WHERE pid = %s AND relation = 'spanclock.commits'::regclass""", pid), "the commit")
        return commit

    def assert_held_up(self, at_ns: int) -> None:
        reader = self.connect()
        reader.execute("SET lock_timeout = '100ms'")
        self.assertRaises(errors.LockNotAvailable, snapshot, reader, at_ns)

    def restart(self) -> None:
        self.server.crash()
        self.server.start()
        self.db, self.other = self.connect(), self.connect()

    def test_the_stamp_is_taken_at_commit_and_is_past_on_return(self) -> None:
        for amount in range(100):
            self.db.execute(f"BEGIN; INSERT INTO entries VALUES ({amount})")
            before = earliest(self.other)
            self.db.execute("COMMIT")
            after = latest(self.other)
            self.assertTrue(before <= stamps(self.db)[amount] < after)

    def test_rows_are_hidden_until_their_stamp_is_past(self) -> None:
        stamp = propose_entry(self.db, 1, SECOND // 2)
        commit = self.pool.submit(self.db.execute, "COMMIT")
        wait_until(lambda: stamps(self.other), "the row")
        self.assertGreater(latest(self.other), stamp)
        commit.result()
        self.assertEqual(stamps(self.other), {1: stamp})

    def test_other_transactions_get_no_stamp_and_need_no_clock(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.use_page(self.server.folder / "absent")
        self.db.execute("CREATE TABLE notes AS SELECT * FROM entries")
        self.assertEqual(value(self.db, "SELECT count(*) FROM spanclock.commits"), 1)

    def test_a_snapshot_waits_for_a_commit_below_it(self) -> None:
        stamp = propose_entry(self.db, 1)
        self.assert_held_up(stamp)
        read = self.pool.submit(snapshot, self.other, stamp)
        wait_until(lambda: value(self.connect(), "SELECT count(*) FROM pg_locks WHERE NOT granted"),
                   "the read to wait")
        self.connect().execute("INSERT INTO entries VALUES (2)")  # a waiting read delays no commit
        self.db.execute("COMMIT")
        self.assertEqual(read.result(), [1])
        self.assertEqual(snapshot(self.other, stamp - 1), [])

    def test_a_snapshot_does_not_wait_for_a_transaction_that_is_still_writing(self) -> None:
        self.db.execute("BEGIN; INSERT INTO entries VALUES (1)")
        at_ns = value(self.other, "CALL spanclock.read_at()")
        self.db.execute("COMMIT")
        self.assertEqual(snapshot(self.other, at_ns), [])

    def test_a_snapshot_of_the_future_waits_for_it(self) -> None:
        at_ns = latest(self.db) + SECOND // 4
        self.assertEqual(snapshot(self.db, at_ns), [])
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.assertEqual(snapshot(self.db, at_ns), [])
        with self.assertRaisesRegex(errors.InvalidParameterValue, "ahead of the clock"):
            snapshot(self.db, 2**63 - 1)

    def test_snapshots_never_change_under_load_or_with_the_scope(self) -> None:
        deadline = time.monotonic() + 2

        def write(db: Connection) -> None:
            while time.monotonic() < deadline:
                db.execute("INSERT INTO entries VALUES (1)")

        def count(at_ns: int) -> int:
            return int(value(self.db, f"SELECT count(*) FROM {STAMPED} WHERE stamp_ns <= {at_ns}"))

        def change_scopes() -> None:
            for scope in itertools.cycle(["cluster", "site"]):
                if time.monotonic() > deadline:
                    return
                self.other.execute("CALL spanclock.use_scope(%s)", [scope])
                time.sleep(0.05)

        writers = [self.pool.submit(write, self.connect()) for _ in range(4)]
        writers.append(self.pool.submit(change_scopes))
        seen = {}
        while time.monotonic() < deadline:
            at_ns = value(self.db, "CALL spanclock.read_at()")
            seen[at_ns] = count(at_ns)
        for writer in writers:
            writer.result()
        self.assertGreater(len(set(seen.values())), 10)
        self.assertEqual({at_ns: count(at_ns) for at_ns in seen}, seen)

    def test_a_snapshot_is_refused_where_it_could_change(self) -> None:
        for begin in ("BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN ISOLATION LEVEL SERIALIZABLE",
                      "BEGIN; CALL spanclock.propose()"):
            self.db.execute(begin)
            self.assertRaises(errors.InvalidTransactionState, snapshot, self.db, 0)
            self.db.rollback()
        self.assertRaises(errors.WrongObjectType, self.db.execute, "SELECT spanclock.read_at(0)")

    def test_a_standby_refuses_snapshots(self) -> None:
        standby = self.server.folder / "standby.signal"
        standby.touch()
        self.addCleanup(self.restart)
        self.addCleanup(standby.unlink)
        self.restart()
        self.assertRaisesRegex(errors.FeatureNotSupported, "standby", snapshot, self.db, 0)

    def test_savepoints_lose_no_stamp(self) -> None:
        self.db.execute("""BEGIN; SAVEPOINT s; INSERT INTO entries VALUES (1); ROLLBACK TO s;
                           INSERT INTO entries VALUES (2); SAVEPOINT t""")
        stamp = value(self.db, "CALL spanclock.propose()")
        self.db.execute("ROLLBACK TO t")
        self.assert_held_up(stamp)
        self.db.execute("COMMIT")
        self.assertEqual(stamps(self.db), {2: stamp})

    def test_each_commit_of_a_procedure_has_its_own_stamp(self) -> None:
        self.db.execute("""DO $$ BEGIN FOR i IN 1..4 LOOP INSERT INTO entries VALUES (i);
                           IF i = 2 THEN ROLLBACK; ELSE COMMIT; END IF; END LOOP; END $$""")
        found = stamps(self.db)
        self.assertEqual(sorted(found), [1, 3, 4])
        self.assertTrue(found[1] < found[3] < found[4])

    def test_deferred_triggers_run_before_the_stamp(self) -> None:
        self.db.execute("""CREATE TABLE orders (amount int);
            CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql
              AS 'BEGIN INSERT INTO entries VALUES (NEW.amount); RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER book AFTER INSERT ON orders INITIALLY DEFERRED
              FOR EACH ROW EXECUTE FUNCTION book()""")
        self.db.execute("INSERT INTO orders VALUES (1)")
        self.db.execute("BEGIN; INSERT INTO orders VALUES (2); CALL spanclock.propose(); COMMIT")
        self.assertLess(stamps(self.db)[1], stamps(self.db)[2])

    def test_an_agreed_stamp_is_checked(self) -> None:
        propose_entry(self.db, 1)
        self.db.execute("INSERT INTO entries VALUES (2)")
        self.assertRaisesRegex(errors.InvalidTransactionState, "after", self.db.execute, "COMMIT")
        self.assertRaises(errors.InvalidParameterValue, propose_entry, self.db, 3, -1)
        self.db.rollback()
        propose_entry(self.db, 4, 3600 * SECOND)
        self.assertRaises(errors.InvalidParameterValue, self.db.execute, "COMMIT")
        self.assertRaises(errors.InvalidTransactionState, self.db.execute,
                          "CALL spanclock.commit_at(1)")
        self.assertEqual(stamps(self.db), {})

    def test_a_prepared_transaction_holds_up_snapshots_through_a_crash(self) -> None:
        stamp = propose_entry(self.db, 1, SECOND // 4)
        self.db.execute("PREPARE TRANSACTION 'kept'")
        self.assertGreater(latest(self.db), stamp)
        self.db.execute("BEGIN; INSERT INTO entries VALUES (2); PREPARE TRANSACTION 'dropped'")
        at_ns = latest(self.db)
        self.assert_held_up(at_ns)
        self.restart()
        self.assert_held_up(at_ns)
        self.db.execute("COMMIT PREPARED 'kept'")
        self.assert_held_up(at_ns)
        self.db.execute("ROLLBACK PREPARED 'dropped'")
        self.assertEqual(snapshot(self.db, at_ns), [1])
        self.assertEqual(stamps(self.db), {1: stamp})

    def test_a_crash_keeps_what_was_shown_and_drops_what_was_waiting(self) -> None:
        self.db.execute("SET synchronous_commit = off")
        self.db.execute("INSERT INTO entries VALUES (1)")
        shown = stamps(self.other)
        commit = self.commit_slowly(2, 9 * SECOND)
        self.restart()
        self.assertRaises(OperationalError, commit.result)
        self.assertEqual(stamps(self.db), shown)
        self.db.execute("INSERT INTO entries VALUES (3)")
        self.assertEqual(snapshot(self.db, latest(self.db)), [1, 3])

    def test_a_cancelled_wait_aborts(self) -> None:
        commit = self.commit_slowly(1, 9 * SECOND)
        self.db.cancel()
        self.assertRaises(errors.QueryCanceled, commit.result)
        self.db.execute("INSERT INTO entries VALUES (2)")
        self.assertEqual(snapshot(self.other, latest(self.other)), [2])
        self.assertEqual(value(self.db, "SELECT count(*) FROM spanclock.commits"), 1)

    def test_a_refusal_aborts_before_or_during_the_wait(self) -> None:
        page = Path(shutil.copy(self.cluster.pages[0], open_folder(self.cleanup)))
        good = page.read_bytes()

        def overwrite(content: bytes) -> None:
            with page.open("r+b") as file:
                file.write(content)

        self.use_page(page)
        commit = self.commit_slowly(1, 9 * SECOND)
        overwrite(bytes(len(good)))
        self.assertRaisesRegex(errors.SystemError, "Spanclock gives no time", commit.result)
        for statement in ("INSERT INTO entries VALUES (2)", "CALL spanclock.read_at(0)",
                          "BEGIN; INSERT INTO entries VALUES (3); PREPARE TRANSACTION 'refused'"):
            self.assertRaisesRegex(errors.SystemError, "no time", self.db.execute, statement)
        self.assertEqual(value(self.db, "SELECT count(*) FROM pg_prepared_xacts"), 0)
        overwrite(good)
        self.db.execute("INSERT INTO entries VALUES (4)")
        self.assertEqual(list(stamps(self.db)), [4])

    def test_a_ledger_only_grows(self) -> None:
        self.db.execute("""CREATE TABLE "Old rows" AS SELECT 1 AS amount;
                           CALL spanclock.make_ledger('"Old rows"')""")
        self.assertEqual(
            value(self.db, 'SELECT amount FROM "Old rows" JOIN spanclock.commits USING (txn)'), 1)
        for change in ('UPDATE "Old rows" SET amount = 2', 'DELETE FROM "Old rows"',
                       'TRUNCATE "Old rows"', 'INSERT INTO "Old rows" SELECT * FROM "Old rows"'):
            self.assertRaises(errors.IntegrityConstraintViolation, self.db.execute, change)

    def test_so_does_each_of_its_partitions(self) -> None:
        self.db.execute("""CREATE TABLE parted (amount int) PARTITION BY LIST (amount);
                           CREATE TABLE ones PARTITION OF parted FOR VALUES IN (1);
                           CALL spanclock.make_ledger('parted')""")
        self.db.execute("INSERT INTO ones VALUES (1)")
        self.assertEqual(
            value(self.db, "SELECT amount FROM parted JOIN spanclock.commits USING (txn)"), 1)
        for change in "DELETE FROM ones", "TRUNCATE ones", "TRUNCATE parted":
            self.assertRaises(errors.IntegrityConstraintViolation, self.db.execute, change)

    def test_a_table_that_could_lose_rows_is_no_ledger(self) -> None:
        for table in ("UNLOGGED TABLE t ()", "TEMPORARY TABLE t ()",
                      "TABLE t (); CREATE TABLE child () INHERITS (t)",
                      """TABLE t (amount int) PARTITION BY LIST (amount);
                         CREATE UNLOGGED TABLE part PARTITION OF t DEFAULT"""):
            self.assertRaises(errors.WrongObjectType, self.db.execute,
                              f"CREATE {table}; CALL spanclock.make_ledger('t')")

    def test_a_user_needs_rights_only_on_the_ledger(self) -> None:
        self.db.execute("CREATE USER teller; GRANT SELECT, INSERT ON entries TO teller")
        teller = self.connect(user="teller")
        teller.execute("INSERT INTO entries VALUES (1)")
        self.assertEqual(snapshot(teller, latest(teller)), [1])
        for statement in ("INSERT INTO spanclock.commits VALUES (0, 0)",
                          "CALL spanclock.use_scope('site')"):
            self.assertRaises(errors.InsufficientPrivilege, teller.execute, statement)

    def test_a_dump_keeps_stamps_and_their_numbering(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1)")
        copy = self.create_database("restored")
        self.psql("restored", subprocess.check_output(
            [pg_config("--bindir") / "pg_dump", self.server.conninfo(self.name)], text=True))
        copy.execute("INSERT INTO entries VALUES (2)")
        self.assertEqual(snapshot(copy, stamps(self.db)[1]), [1])
        self.assertEqual(snapshot(copy, latest(copy)), [1, 2])

    def test_the_documented_statements_run(self) -> None:
        self.create_database("documented")
        docs = Path(__file__).resolve().parents[2] / "docs"
        manual, recipes = ("".join(re.findall("(?s)```sql\n(.*?)```", (docs / page).read_text()))
                           for page in ("postgres.md", "recipes.md"))
        output = self.psql("documented", f"{manual} INSERT INTO entries VALUES (3, 7); {recipes}")
        self.assertRegex(output, r"^1\|-50\|(\d+)\n2\|50\|\1\n\d+\n0\n\d+\n7\n$")

    def test_a_scope_must_be_chosen_and_known(self) -> None:
        db = self.create_database("unscoped")
        db.execute("CREATE EXTENSION spanclock")
        self.assertRaisesRegex(errors.ObjectNotInPrerequisiteState, "use_scope", db.execute,
                               "SELECT spanclock.txn()")
        self.assertRaisesRegex(errors.ObjectNotInPrerequisiteState, "nowhere", self.db.execute,
                               "CALL spanclock.use_scope('nowhere')")
        self.db.execute("INSERT INTO entries VALUES (1)")

    def test_another_site_is_refused(self) -> None:
        self.use_page(self.cluster.pages[1])
        self.assertRaisesRegex(errors.ObjectNotInPrerequisiteState, "timescale", self.db.execute,
                               "INSERT INTO entries VALUES (1)")

    def test_another_cluster_is_refused_until_it_is_chosen(self) -> None:
        self.db.execute("CALL spanclock.use_scope('cluster')")
        self.db.execute("INSERT INTO entries VALUES (1)")
        ahead = latest(self.db) + 3 * SECOND  # as if the old cluster's time had been ahead
        self.db.execute("UPDATE spanclock.commits SET stamp_ns = %s", [ahead])
        self.use_page(Cluster(self.cleanup, Path(os.environ["BUILD"]), "--servers=1").pages[0])
        for statement in "INSERT INTO entries VALUES (2)", "CALL spanclock.read_at()":
            self.assertRaisesRegex(errors.ObjectNotInPrerequisiteState, "timescale",
                                   self.db.execute, statement)
        self.db.execute("CALL spanclock.use_scope('cluster')")
        self.other.execute("INSERT INTO entries VALUES (3)")
        self.assertGreater(stamps(self.db)[3], ahead)


if __name__ == "__main__":
    unittest.main()
