#!/usr/bin/python3
"""Commits that release their locks before they wait, one situation at a time."""

import shutil
import unittest
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Any

from fixtures import SECOND, LedgerCase, latest, propose_entry, snapshot, stamps
from psycopg import connect, errors, OperationalError
from servers import Connection, Postgres, open_folder, value, wait_until

PRELOAD = "shared_preload_libraries = spanclock"


class EarlyRelease(LedgerCase):
    """self.db releases early. self.clock is in another database, so it never waits."""

    settings = (PRELOAD,)

    def setUp(self) -> None:
        super().setUp()
        self.db.execute("CREATE TABLE counter (n int PRIMARY KEY); INSERT INTO counter VALUES (0)")
        self.db.execute("SET spanclock.early_release = on")
        self.clock = self.create_database(f"{self.name}_clock")
        self.create_ledger(self.clock)

    def release(self, ahead_ns: int = SECOND // 2) -> "tuple[int, Future[Any]]":
        """Returns a stamp whose rows show already, as they would under a very wide clock."""
        self.db.execute("UPDATE spanclock.marks SET closed_ns = %s", [latest(self.db) + ahead_ns])
        self.db.execute("VACUUM FULL spanclock.marks")
        self.other.execute("BEGIN")
        count = len(stamps(self.other)) + 1
        commit = self.pool.submit(self.db.execute, f"""UPDATE counter SET n = {count};
                                                       INSERT INTO entries VALUES ({count})""")
        wait_until(lambda: count in stamps(self.other), "the row")
        return stamps(self.other)[count], commit

    def assert_past(self, stamp: int) -> None:
        self.assertGreater(latest(self.clock), stamp)

    def test_rows_and_locks_are_released_before_the_commit_returns(self) -> None:
        stamp, commit = self.release(3 * SECOND)
        self.other.execute("SELECT FROM counter FOR UPDATE NOWAIT")
        self.db.cancel()  # too late to roll back, and no reason to return early
        self.assertLess(latest(self.clock), stamp)
        commit.result()
        self.assert_past(stamp)

    def test_a_cancel_in_the_wait_does_not_fail_what_has_committed(self) -> None:
        self.db.execute("SET log_min_duration_statement = 0; SET log_min_messages = log")
        _, commit = self.release(3 * SECOND)
        self.db.cancel()
        commit.result()

    def test_a_stamp_far_ahead_is_refused_before_it_is_released(self) -> None:
        self.db.execute("UPDATE spanclock.marks SET closed_ns = %s",
                        [latest(self.db) + 30 * SECOND])
        self.db.execute("VACUUM FULL spanclock.marks")
        self.assertRaises(errors.InvalidParameterValue, self.db.execute,
                          "INSERT INTO entries VALUES (1)")
        self.assertEqual(stamps(self.other), {})

    def test_no_transaction_ends_before_what_it_saw_is_past(self) -> None:
        def copy(db: Connection) -> None:
            with db.cursor().copy("COPY counter TO STDOUT") as rows:
                list(rows)

        endings = ("SELECT n FROM counter", "BEGIN READ ONLY; TABLE counter; COMMIT",
                   "BEGIN; TABLE counter; ROLLBACK", "UPDATE counter SET n = n",
                   "BEGIN; SAVEPOINT s; TABLE counter; ROLLBACK TO s; COMMIT",
                   "INSERT INTO counter TABLE counter", "COPY",
                   "BEGIN; TABLE counter; PREPARE TRANSACTION 'p'")
        for ending in endings:
            with self.subTest(ending):
                stamp, commit = self.release()
                db = self.connect()  # which has never called the extension
                with suppress(errors.UniqueViolation):
                    copy(db) if ending == "COPY" else db.execute(ending)
                self.assert_past(stamp)
                commit.result()
                self.other.rollback()
        self.db.execute("COMMIT PREPARED 'p'")

    def test_a_query_on_a_replication_connection_waits_too(self) -> None:
        db = self.cleanup.enter_context(
            connect(self.server.conninfo(self.name), replication="database", autocommit=True))
        stamp, _ = self.release()
        self.assertEqual(value(db, "TABLE counter"), 1)
        self.assert_past(stamp)

    def test_a_listener_hears_only_of_what_is_past(self) -> None:
        self.db.execute("CREATE RULE tell AS ON UPDATE TO counter DO ALSO NOTIFY counted")
        listener = self.connect()
        listener.execute("LISTEN counted")
        stamp, _ = self.release()
        self.connect().execute("NOTIFY counted")  # wakes it sooner than the commit would
        next(listener.notifies())
        self.assert_past(stamp)

    def test_what_follows_a_released_commit_is_stamped_above_it(self) -> None:
        self.db.execute("CREATE INDEX marks_order ON spanclock.marks (timeline)")
        stamp, _ = self.release(2 * SECOND)
        # Nothing but the released stamp is ahead now. Unlike VACUUM, CLUSTER runs in a transaction.
        self.other.execute("UPDATE spanclock.marks SET closed_ns = 0")
        self.other.execute("CLUSTER spanclock.marks USING marks_order")
        self.other.execute("UPDATE counter SET n = 2; INSERT INTO entries VALUES (2)")
        self.assertGreater(value(self.other, "CALL spanclock.propose()"), stamp)

    def test_a_crash_does_not_end_the_wait(self) -> None:
        stamp, commit = self.release(4 * SECOND)
        self.restart()
        self.assertRaises(OperationalError, commit.result)
        self.clock = self.connect(f"{self.name}_clock")
        self.assertEqual(value(self.db, "TABLE counter"), 1)
        self.assert_past(stamp)
        self.db.execute("CALL spanclock.reopen_last_restart()")
        self.assertEqual(snapshot(self.db, stamp), [1])

    def test_a_standby_waits_too(self) -> None:
        standby = Postgres(self.cleanup, self.server.program, self.cluster.pages[0],
                           standby_of=self.server)
        reader = self.cleanup.enter_context(standby.connect(self.name))
        for count in 1, 2:
            stamp, commit = self.release(SECOND)
            reader.execute("BEGIN")
            wait_until(lambda: value(reader, "TABLE counter") == count, "the standby")
            reader.execute("ROLLBACK")
            self.assert_past(stamp)
            commit.result()
            self.other.rollback()

    def test_a_refusal_ends_the_session_with_no_reply(self) -> None:
        page = Path(shutil.copy(self.cluster.pages[0], open_folder(self.cleanup)))
        good = page.read_bytes()
        self.use_page(page)
        stamp, commit = self.release(6 * SECOND)
        with page.open("r+b", buffering=0) as file:
            file.write(bytes(len(good)))
            self.assertRaises(OperationalError, self.other.execute, "COMMIT")
            self.assertRaises(OperationalError, commit.result)
            self.assertTrue(self.db.closed and self.other.closed)
            file.seek(0)
            file.write(good)
        self.assertEqual(stamps(self.connect()), {1: stamp})
        self.assert_past(stamp)

    def test_once_all_is_past_readers_need_no_clock(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.use_page(self.server.folder / "absent")
        self.assertRaises(errors.SystemError, self.db.execute, "INSERT INTO entries VALUES (2)")
        self.assertEqual(list(stamps(self.connect())), [1])

    def test_a_moved_database_can_choose_its_scope_after_a_crash(self) -> None:
        propose_entry(self.connect(), 3)  # or the closer might show that the next commit is past
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.use_page(self.cluster.pages[1])
        self.restart()
        self.assertRaises(OperationalError, stamps, self.other)
        self.db.execute("CALL spanclock.use_scope('site')")
        self.db.execute("INSERT INTO entries VALUES (2)")
        self.assertEqual(snapshot(self.db, latest(self.db)), [1, 2])

    def test_strangers_to_the_extension_are_not_hindered(self) -> None:
        self.db.execute("""INSERT INTO entries VALUES (1); CREATE USER stranger;
                           REVOKE ALL ON SCHEMA spanclock FROM PUBLIC""")
        self.connect(user="stranger").execute("CREATE TEMPORARY TABLE own AS SELECT 1")
        self.create_database("namesake").execute("""CREATE SCHEMA spanclock;
            CREATE TABLE spanclock.marks AS SELECT 0::bigint a, 0::bigint b, 1::bigint c""")
        self.assertEqual(value(self.connect("namesake"), "SELECT c FROM spanclock.marks"), 1)


class NotPreloaded(LedgerCase):
    def test_it_is_refused(self) -> None:
        self.db.execute("SET spanclock.early_release = on")
        self.assertRaisesRegex(errors.ObjectNotInPrerequisiteState, "shared_preload_libraries",
                               self.db.execute, "INSERT INTO entries VALUES (1)")


if __name__ == "__main__":
    unittest.main()
