#!/usr/bin/python3
"""No physical replication or promotion changes a finished snapshot."""

import subprocess
import unittest

from fixtures import LedgerCase, latest, snapshot, stamps
from psycopg import errors
from servers import Connection, Postgres, pg_config, value, wait_until


class Physical(LedgerCase):
    def setUp(self) -> None:
        super().setUp()
        self.standby = Postgres(self.cleanup, self.server.program, self.cluster.pages[0],
                                standby_of=self.server)

    def name_synchronous_standbys(self, names: str) -> None:
        with self.server.connect() as db:
            db.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
            db.execute("SELECT pg_reload_conf()")

    def promote(self) -> Connection:
        self.standby.crash()
        (self.standby.folder / "postgresql.auto.conf").write_text("")  # it follows nobody now
        self.standby.start()
        db = self.cleanup.enter_context(self.standby.connect(self.name))
        db.execute("SELECT pg_promote()")
        return db

    def test_no_snapshot_shows_what_the_synchronous_standby_lacks(self) -> None:
        self.name_synchronous_standbys("*")
        self.addCleanup(self.name_synchronous_standbys, "")
        wait_until(lambda: value(self.db, """SELECT count(*) FROM pg_stat_replication
                                             WHERE sync_state = 'sync'"""), "the standby")
        self.db.execute("INSERT INTO entries VALUES (1)")
        given = latest(self.db)
        self.assertEqual(snapshot(self.db, given), [1])
        self.standby.crash()
        commit = self.pool.submit(self.db.execute, "INSERT INTO entries VALUES (2)")
        wait_until(lambda: value(self.other, """SELECT count(*) FROM pg_stat_activity
                                                WHERE wait_event = 'SyncRep'"""), "the commit")
        self.db.cancel()
        commit.result()
        self.db.execute("SET synchronous_commit = local; SET statement_timeout = '300ms'")
        self.assertRaises(errors.QueryCanceled, snapshot, self.db, latest(self.other))
        promoted = self.promote()
        self.assertEqual(snapshot(promoted, given), [1])
        self.assertEqual(snapshot(promoted, latest(promoted)), [1])

    def test_renaming_a_schema_takes_one_lock_on_the_standby_and_that_stops_dumps(self) -> None:
        for i in range(5):
            self.db.execute(f"CREATE TABLE t{i} (); CALL spanclock.make_ledger('t{i}')")
        self.db.execute("BEGIN; ALTER SCHEMA public RENAME TO books")
        self.other.execute("CREATE SCHEMA later")  # its commit sends the WAL so far
        with self.standby.connect(self.name) as copy:
            wait_until(lambda: value(copy, "SELECT to_regnamespace('later')"), "the replay")
            self.assertEqual(value(copy, """SELECT count(*) FROM pg_locks, pg_database d
                WHERE mode = 'AccessExclusiveLock' AND database = d.oid AND datname = %s""",
                                   self.name), 1)
            self.assert_dump_waits(copy)

    def test_a_discard_stops_dumps_on_the_standby(self) -> None:
        self.db.execute("BEGIN; CALL spanclock.discard_snapshots()")
        self.other.execute("INSERT INTO entries VALUES (1)")
        with self.standby.connect(self.name) as copy:
            wait_until(lambda: stamps(copy), "the replay")
            self.assert_dump_waits(copy)

    def assert_dump_waits(self, db: Connection) -> None:
        db.execute("SET lock_timeout = '100ms'; TABLE entries")
        self.assertRaises(errors.LockNotAvailable, db.execute,
                          "SELECT spanclock.dump_is_whole_to()")

    def test_a_prepared_rename_stops_dumps_on_a_standby_that_is_made_later(self) -> None:
        self.db.execute("BEGIN; ALTER SCHEMA public RENAME TO books; PREPARE TRANSACTION 'rename'")
        self.addCleanup(self.db.execute, "ROLLBACK PREPARED 'rename'")
        later = Postgres(self.cleanup, self.server.program, self.cluster.pages[0],
                         standby_of=self.server)
        with later.connect(self.name) as copy:
            copy.execute("SET lock_timeout = '100ms'")
            self.assertRaises(errors.LockNotAvailable, copy.execute,
                              "SELECT spanclock.dump_is_whole_to()")

    def test_a_promoted_standby_refuses_the_times_that_it_may_lack(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1)")
        kept = value(self.db, "CALL spanclock.read_at()")
        sent = value(self.db, "SELECT pg_current_wal_flush_lsn()")
        wait_until(lambda: value(self.db, """SELECT count(*) FROM pg_stat_replication
                                             WHERE flush_lsn >= %s""", sent), "the standby")
        self.standby.crash()
        self.db.execute("INSERT INTO entries VALUES (2)")
        lost = latest(self.db)
        self.assertEqual(snapshot(self.db, lost), [1, 2])
        promoted = self.promote()
        promoted.execute("BEGIN READ ONLY")
        self.assertRaisesRegex(errors.SnapshotTooOld, "promoted", snapshot, promoted, lost)
        promoted.rollback()
        promoted.execute("INSERT INTO entries VALUES (3)")
        self.assertEqual(snapshot(promoted, latest(promoted)), [1, 3])
        self.standby.crash()
        self.standby.start()
        with self.standby.connect(self.name) as db:
            db.execute("CALL spanclock.reopen_last_restart()")
            self.assertRaises(errors.SnapshotTooOld, snapshot, db, lost)
            self.assertEqual(snapshot(db, kept), [1])
            self.assertEqual(db.execute("DELETE FROM spanclock.gaps").rowcount, 1)
            self.assertEqual(snapshot(db, lost), [1])

    def test_a_dump_has_the_gap_before_the_promotion_and_before_the_clock_is_used(self) -> None:
        def assert_dump_has_gap(name: str) -> None:
            copy = self.create_database(name)
            self.psql(name, subprocess.check_output(
                [pg_config("--bindir") / "pg_dump", self.standby.conninfo(self.name)], text=True))
            self.assertRaisesRegex(errors.SnapshotTooOld, "promoted", snapshot, copy, lost)
            self.assertEqual(snapshot(copy, latest(copy)), [])

        self.standby.crash()
        (self.standby.folder / "postgresql.auto.conf").write_text("")  # it follows nobody now
        self.standby.start()
        self.db.execute("INSERT INTO entries VALUES (1)")
        lost = value(self.db, "CALL spanclock.read_at()")
        assert_dump_has_gap("of_standby")
        self.promote()
        assert_dump_has_gap("of_promoted")

    def test_one_commit_after_the_base_backup_lets_its_promotion_be_reopened(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1)")
        with self.standby.connect(self.name) as copy:
            wait_until(lambda: stamps(copy), "the row")
        promoted = self.promote()
        promoted.execute("CALL spanclock.reopen_last_promotion()")
        self.assertEqual(snapshot(promoted, stamps(self.db)[1]), [1])

    def test_an_unreadable_label_counts_as_an_unused_backup(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1)")
        with self.standby.connect(self.name) as copy:
            wait_until(lambda: stamps(copy), "the row")
        (self.standby.folder / "backup_label.old").chmod(0)
        self.assertRaises(errors.ObjectNotInPrerequisiteState, self.promote().execute,
                          "CALL spanclock.reopen_last_promotion()")

    def test_only_the_last_promotion_s_gap_is_reopened(self) -> None:
        self.standby.crash()
        first = value(self.db, "CALL spanclock.read_at()")
        self.promote().execute("CALL spanclock.read_at()")
        parent = self.standby
        self.standby = Postgres(self.cleanup, self.server.program, self.cluster.pages[0],
                                standby_of=parent)
        with parent.connect(self.name) as db, self.standby.connect(self.name) as copy:
            db.execute("SELECT spanclock.txn()")
            wait_until(lambda: value(copy, "SELECT count(*) FROM spanclock.commits"), "the stamp")
        second = latest(self.db)
        promoted = self.promote()
        promoted.execute("CALL spanclock.reopen_last_promotion()")
        self.assertEqual(snapshot(promoted, second), [])
        self.assertRaises(errors.SnapshotTooOld, snapshot, promoted, first)
        self.assertRaises(errors.ObjectNotInPrerequisiteState, promoted.execute,
                          "CALL spanclock.reopen_last_promotion()")


if __name__ == "__main__":
    unittest.main()
