#!/usr/bin/python3
"""A restart may be a return to an image of the disk, so its downtime is refused until reopened."""

import unittest

from fixtures import SECOND, LedgerCase, latest, snapshot, stamps
from psycopg import errors
from servers import Connection, Postgres, value, wait_until

REOPEN = "CALL spanclock.reopen_last_restart()"
CLOSED = "SELECT closed_ns FROM spanclock.marks"
GAPS = "SELECT after_ns, before_ns FROM spanclock.gaps ORDER BY before_ns"


class Restarts(LedgerCase):
    def setUp(self) -> None:
        super().setUp()
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.shown_ns = value(self.db, "CALL spanclock.read_at()")
        self.witness = Postgres(self.cleanup, self.server.program, self.cluster.pages[0])
        self.create_ledger(self.witness.connect())

    def time_during_a_restart(self) -> int:
        self.server.crash()
        with self.witness.connect() as db:
            down_ns = latest(db)
        self.server.start()
        self.db = self.connect()
        return down_ns

    def assert_refused(self, db: Connection, at_ns: int) -> None:
        self.assertRaisesRegex(errors.SnapshotTooOld, "restarted", snapshot, db, at_ns)

    def await_visits(self) -> None:
        """Until the closer has been to each database, and more than a second has been closed."""
        self.create_ledger(idle := self.create_database(f"idle_{self.name}"))
        latest(idle)  # which starts the closer if none runs
        with self.witness.connect() as clock:
            for _ in range(3):
                now_ns = latest(clock)
                wait_until(lambda: value(idle, CLOSED) > now_ns, "the closer")

    def test_only_the_downtime_is_refused_and_one_call_reopens_it(self) -> None:
        down_ns = self.time_during_a_restart()
        self.assert_refused(self.db, down_ns)
        self.assertEqual(snapshot(self.db, self.shown_ns), [1])
        self.assertEqual(snapshot(other := self.connect(), latest(other)), [1])
        self.assertEqual(len(self.db.execute(GAPS).fetchall()), 1)
        for call in "reopen_last_promotion", "reopen_old_past":
            self.assertRaises(errors.ObjectNotInPrerequisiteState, self.db.execute,
                              f"CALL spanclock.{call}()")
        writer = self.connect_as_new("writer")
        self.db.execute("GRANT pg_write_all_data TO writer")
        self.assertRaises(errors.InsufficientPrivilege, writer.execute, REOPEN)
        self.db.execute(REOPEN)
        self.assertEqual(snapshot(self.db, down_ns), [1])

    def test_the_call_leaves_an_earlier_restart_s_gap(self) -> None:
        first_ns = self.time_during_a_restart()
        self.db.execute("INSERT INTO entries VALUES (2)")
        second_ns = self.time_during_a_restart()
        self.db.execute(REOPEN)
        self.assertRaises(errors.ObjectNotInPrerequisiteState, self.db.execute, REOPEN)
        self.assertEqual(snapshot(self.db, second_ns), [1, 2])
        self.assert_refused(self.db, first_ns)

    def test_an_idle_database_keeps_the_time_before_the_crash(self) -> None:
        for _ in range(2):  # the second time, the crash has ended the closer
            with self.witness.connect() as db:
                idle_ns = latest(db)
            wait_until(lambda: value(self.db, CLOSED) > idle_ns, "the closer")
            self.db.execute("CHECKPOINT")  # this server's WAL writer waits for 10 s
            down_ns = self.time_during_a_restart()
            self.assertEqual(snapshot(self.db, idle_ns), [1])
            self.assert_refused(self.db, down_ns)

    def test_the_closer_passes_no_prepared_transaction_and_no_unwritten_gap(self) -> None:
        busy = self.create_database("busy")
        self.create_ledger(busy)
        down_ns = self.time_during_a_restart()
        busy = self.connect("busy")
        busy.execute("BEGIN; INSERT INTO entries VALUES (1)")
        stamp = value(busy, "CALL spanclock.propose()")
        busy.execute(f"CALL spanclock.commit_at({stamp}); PREPARE TRANSACTION 'open'")
        self.addCleanup(busy.execute, "ROLLBACK PREPARED 'open'")
        self.await_visits()
        self.assertLess(value(busy, CLOSED), stamp)
        self.assertLess(value(self.db, CLOSED), down_ns)

    def test_the_closer_keeps_no_database_from_being_copied_or_dropped(self) -> None:
        with self.create_database("brief") as db:
            self.create_ledger(db)
            now_ns = latest(db)
            wait_until(lambda: value(db, CLOSED) > now_ns, "the closer")
        self.db.execute("CREATE DATABASE twin TEMPLATE brief")
        self.db.execute("DROP DATABASE brief")

    def test_a_closer_that_has_ended_is_started_again(self) -> None:
        wait_until(lambda: value(self.db, CLOSED) > self.shown_ns + SECOND, "the closer")
        self.assertTrue(value(self.db, """SELECT bool_or(pg_terminate_backend(pid, 60000))
            FROM pg_stat_activity WHERE backend_type = 'spanclock closer'"""))
        self.await_visits()

    def test_the_closer_writes_nothing_while_the_server_s_files_are_read(self) -> None:
        wait_until(lambda: value(self.db, CLOSED) > self.shown_ns + SECOND, "the closer")
        before, after = self.db.execute(f"""SELECT ({CLOSED} WHERE pg_sleep(1) IS NOT NULL),
            ({CLOSED} WHERE pg_sleep(3) IS NOT NULL), pg_read_binary_file('PG_VERSION')"""
                                        ).fetchall()[0][:2]
        self.assertEqual(before, after)
        wait_until(lambda: value(self.db, CLOSED) > after, "the closer")

    def test_a_copy_under_its_original_s_number_is_no_restart(self) -> None:
        with self.create_database("original") as db:
            self.create_ledger(db)
            latest(db)
        number = value(self.db, "SELECT oid FROM pg_database WHERE datname = 'original'")
        self.db.execute("CREATE DATABASE backup TEMPLATE original")
        with self.connect("original") as db:
            db.execute("INSERT INTO entries VALUES (1)")
            shown_ns = value(db, "CALL spanclock.read_at()")
        self.db.execute("DROP DATABASE original")
        self.db.execute(f"CREATE DATABASE original TEMPLATE backup OID {number}")
        copy = self.connect("original")
        self.assertRaises(errors.ObjectNotInPrerequisiteState, copy.execute, REOPEN)
        self.assert_refused(copy, shown_ns)

    def test_the_closer_leaves_an_open_gap_for_the_next_commit_to_end(self) -> None:
        self.db.execute("INSERT INTO spanclock.gaps VALUES (0, 9223372036854775807, 'promotion')")
        self.await_visits()
        self.db.execute("INSERT INTO entries VALUES (2)")
        self.assertEqual(snapshot(self.db, stamps(self.db)[2]), [1, 2])

    def test_the_closer_forgets_a_dropped_extension_but_not_one_that_is_being_made(self) -> None:
        notes = self.server.folder / "base/pgsql_tmp/pgsql_tmp_spanclock"
        own = "SELECT oid::text FROM pg_database WHERE datname = current_database()"
        note = notes / value(self.db, own)
        self.assertTrue(note.exists())
        self.db.execute("CALL spanclock.discard_snapshots(); DROP EXTENSION spanclock CASCADE")
        wait_until(lambda: not note.exists(), "the note's removal")
        self.db.execute("BEGIN; CREATE EXTENSION spanclock")
        self.await_visits()
        self.assertTrue(note.exists())

    def test_a_dump_before_the_first_use_refuses_the_downtime_too(self) -> None:
        down_ns = self.time_during_a_restart()
        copy = self.create_database("restored")
        self.psql("restored", self.dump())
        self.assert_refused(copy, down_ns)
        self.assertEqual(snapshot(copy, self.shown_ns), [1])

    def test_a_prepared_discard_holds_up_no_commit_after_it(self) -> None:
        self.db.execute("BEGIN; CALL spanclock.discard_snapshots(); PREPARE TRANSACTION 'discard'")
        self.time_during_a_restart()
        self.addCleanup(self.db.execute, "ROLLBACK PREPARED 'discard'")
        self.db.execute("SET lock_timeout = '10s'; INSERT INTO entries VALUES (2)")
        self.assertIn(2, stamps(self.db))

    def test_it_has_a_gap_before_the_update_to_version_5(self) -> None:
        self.version, self.name = "4", "not_updated"
        self.create_ledger(self.create_database(self.name))
        down_ns = self.time_during_a_restart()
        self.assert_refused(self.db, down_ns)
        self.db.execute(f"ALTER EXTENSION spanclock UPDATE; {REOPEN}")
        self.assertEqual(snapshot(self.db, down_ns), [])

    def test_a_promotion_and_a_later_restart_are_reopened_apart(self) -> None:
        standby = Postgres(self.cleanup, self.server.program, self.cluster.pages[0],
                           standby_of=self.server)
        self.db.execute("INSERT INTO entries VALUES (2)")
        with standby.connect(self.name) as db:
            wait_until(lambda: 2 in stamps(db), "the row")
            db.execute("SELECT pg_promote()")
        standby.crash()
        down_ns = latest(self.db)
        standby.start()
        with standby.connect(self.name) as db:
            db.execute("CALL spanclock.reopen_last_promotion()")
            self.assert_refused(db, down_ns)
            db.execute(REOPEN)
            self.assertEqual(snapshot(db, down_ns), [1, 2])

    def test_a_promotion_alone_is_no_restart(self) -> None:
        standby = Postgres(self.cleanup, self.server.program, self.cluster.pages[0],
                           standby_of=self.server)
        with standby.connect(self.name) as db:
            db.execute("SELECT pg_promote()")
            self.assertRaises(errors.ObjectNotInPrerequisiteState, db.execute, REOPEN)
            self.assertEqual(len(db.execute(GAPS).fetchall()), 1)


if __name__ == "__main__":
    unittest.main()
