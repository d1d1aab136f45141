#!/usr/bin/python3
"""Old numbers and stamps come in only by a whole restore, which ends at the first use."""

import subprocess
import unittest

from fixtures import LedgerCase, latest, propose_entry, snapshot
from psycopg import errors
from servers import Connection, value


class Restore(LedgerCase):
    def setUp(self) -> None:
        super().setUp()
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.at_ns = value(self.db, "CALL spanclock.read_at()")

    def restore(self, script: str) -> Connection:
        copy = self.create_database(f"{self.name}_copy")
        self.psql(f"{self.name}_copy", script)
        return copy

    def test_only_a_login_that_may_write_stamps_brings_old_numbers(self) -> None:
        self.db.execute("CREATE USER teller; GRANT SELECT, INSERT ON entries TO teller")
        copy = self.restore(self.dump())
        self.assertRaises(errors.IntegrityConstraintViolation,
                          self.connect(copy.info.dbname, "teller").execute,
                          "INSERT INTO entries TABLE entries")

    def test_the_first_use_waits_for_the_restore_s_transactions(self) -> None:
        copy = self.restore(self.dump())
        copy.execute("BEGIN; INSERT INTO entries TABLE entries")
        reader = self.connect(copy.info.dbname)
        reader.execute("SET lock_timeout = '100ms'")
        self.assertRaises(errors.LockNotAvailable, snapshot, reader, self.at_ns)
        copy.rollback()
        self.assertEqual(snapshot(reader, self.at_ns), [1])

    def test_rows_without_their_stamps_stop_the_first_use_until_they_get_new_ones(self) -> None:
        copy = self.restore("CREATE EXTENSION spanclock;" + self.dump("--table=entries"))
        self.assertRaisesRegex(errors.ObjectNotInPrerequisiteState, "need stamps", copy.execute,
                               "CALL spanclock.use_scope('site')")
        copy.execute("""CALL spanclock.discard_snapshots();
            DROP TRIGGER spanclock_insert ON entries; DROP TRIGGER spanclock_change ON entries;
            DROP TRIGGER spanclock_truncate ON entries; ALTER TABLE entries DROP COLUMN txn""")
        copy.execute("CALL spanclock.use_scope('site'); CALL spanclock.make_ledger('entries')")
        self.assertEqual(snapshot(copy, latest(copy)), [1])

    def test_the_first_use_may_follow_ddl_that_brings_no_old_rows(self) -> None:
        copy = self.restore(self.dump())
        copy.execute("""CREATE TABLE fresh (amount int); CALL spanclock.make_ledger('fresh');
                        INSERT INTO fresh VALUES (2)""")
        self.assertEqual(snapshot(copy, latest(copy), "fresh"), [2])

    def test_no_stamp_is_added_after_the_first_use(self) -> None:
        def copy_stamp() -> None:
            with self.db.cursor().copy("COPY spanclock.commits FROM STDIN") as rows:
                rows.write_row((10**12, 1))

        for role in "origin", "replica":
            self.db.execute(f"SET session_replication_role = {role}")
            self.assertRaises(errors.IntegrityConstraintViolation, copy_stamp)
            self.assertRaises(errors.IntegrityConstraintViolation, self.db.execute,
                              "INSERT INTO spanclock.commits VALUES (1e12, 1)")

    def test_a_dump_refuses_the_times_of_commits_that_it_lacks(self) -> None:
        stamp = propose_entry(self.db, 2)
        self.db.execute("PREPARE TRANSACTION 'slow'")
        self.other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        begun = value(self.other, "SELECT pg_export_snapshot()")
        dumps = [self.dump()]
        self.db.execute("COMMIT PREPARED 'slow'")
        self.db.execute("CALL spanclock.read_at()")
        dumps.append(self.dump(f"--snapshot={begun}"))
        for number, dump in enumerate(dumps):
            copy = self.create_database(f"lacking_{number}")
            self.psql(f"lacking_{number}", dump)
            self.assertRaises(errors.SnapshotTooOld, snapshot, copy, stamp)
            self.assertEqual(snapshot(copy, self.at_ns), [1])
            self.assertEqual(snapshot(copy, latest(copy)), [1])

    def test_a_dump_fails_if_a_rewrite_has_hidden_rows_from_it(self) -> None:
        self.db.execute("CREATE TABLE loose AS SELECT 2 AS amount")
        self.other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        begun = f"--snapshot={value(self.other, 'SELECT pg_export_snapshot()')}"
        self.db.execute("VACUUM FULL entries")
        self.assertEqual(snapshot(self.restore(self.dump(begun)), self.at_ns), [1])
        self.db.execute("CALL spanclock.make_ledger('loose')")
        self.assertRaises(subprocess.CalledProcessError, self.dump, begun)

    def test_numbers_go_on_above_the_restored_ones(self) -> None:
        high = value(self.db, "SELECT pg_current_xact_id()::text::bigint") + 10**6
        copy = self.restore(f"{self.dump()} INSERT INTO spanclock.commits VALUES ({high}, 1);")
        self.assertGreater(value(copy, "SELECT spanclock.txn()"), high)

    def test_a_sequence_that_is_set_back_changes_nothing(self) -> None:
        self.db.execute("SELECT setval('spanclock.txn_numbers', 1, false)")
        self.connect().execute("INSERT INTO entries VALUES (2)")
        self.assertEqual(snapshot(self.db, latest(self.db)), [1, 2])
        self.assertRaises(errors.UniqueViolation, self.db.execute,
                          "INSERT INTO spanclock.timescale VALUES ('cluster', '0/0')")


if __name__ == "__main__":
    unittest.main()
