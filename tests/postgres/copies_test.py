#!/usr/bin/python3
"""A copy of a database answers only for the times that it can show it holds."""

import subprocess
import unittest

from fixtures import LedgerCase, latest, snapshot, stamps
from psycopg import errors
from servers import Connection, open_folder, pg_config, value

FEES = """CREATE FUNCTION rate() RETURNS int IMMUTABLE RETURN 1;
    CREATE FUNCTION fee_of(int) RETURNS int IMMUTABLE {};
    CREATE TABLE fees (amount int, fee numeric GENERATED ALWAYS AS (fee_of(amount)) STORED);
    CALL spanclock.make_ledger('fees'); INSERT INTO fees VALUES (1)"""
NEW_RATE = "CREATE OR REPLACE FUNCTION rate() RETURNS int IMMUTABLE RETURN 2"


class Copies(LedgerCase):
    def setUp(self) -> None:
        super().setUp()
        self.db.execute("""CREATE TABLE parted (amount int) PARTITION BY LIST (amount);
                           CREATE TABLE early PARTITION OF parted FOR VALUES IN (1);
                           CREATE TABLE late PARTITION OF parted DEFAULT;
                           CALL spanclock.make_ledger('parted');
                           INSERT INTO parted VALUES (1), (2); INSERT INTO entries VALUES (1)""")
        self.at_ns = latest(self.db)
        self.copies = 0

    def restore(self, script: str) -> Connection:
        self.copies += 1
        copy = self.create_database(f"{self.name}_{self.copies}")
        self.psql(copy.info.dbname, script)
        return copy

    def assert_whole(self, copy: Connection) -> None:
        self.assertEqual(snapshot(copy, self.at_ns, "parted"), [1, 2])

    def assert_refuses(self, copy: Connection, at_ns: int) -> None:
        copy.execute("INSERT INTO entries VALUES (9)")
        self.assertRaises(errors.SnapshotTooOld, snapshot, copy, at_ns)
        self.assertIn(9, snapshot(copy, stamps(copy)[9]))

    def test_a_dump_holds_the_times_before_it_and_none_after(self) -> None:
        for option in "--format=plain", "--inserts", "--exclude-table=entries":
            with self.subTest(option):
                dump = self.dump(option)
                later_ns = latest(self.db)
                self.assert_whole(copy := self.restore(dump))
                self.assertRaises(errors.SnapshotTooOld, snapshot, copy, later_ns, "parted")

    def test_without_a_clock_it_holds_the_snapshots_that_were_given(self) -> None:
        self.assert_whole(self.db)
        self.use_page(self.cluster.pages[0].with_name("missing"))
        dump = self.dump()
        self.use_page(self.cluster.pages[0])
        later_ns = latest(self.db)
        self.assert_whole(copy := self.restore(dump))
        self.assert_refuses(copy, later_ns)

    def test_a_restore_that_lacks_a_part_refuses_the_past_and_so_does_its_dump(self) -> None:
        for option in ("--exclude-table=late", "--exclude-table-data=entries",
                       "--exclude-table=spanclock.gaps", "--exclude-table=spanclock.manifest"):
            with self.subTest(option):
                copy = self.restore(self.dump(option))
                second = self.restore(subprocess.check_output(
                    [pg_config("--bindir") / "pg_dump", copy.info.dsn], text=True))
                for db in copy, second:
                    self.assert_refuses(db, self.at_ns)

    def test_a_login_with_the_manual_s_grants_restores_all_of_it(self) -> None:
        copy = self.restore("""CREATE EXTENSION spanclock; CREATE USER loader;
                               GRANT CREATE ON SCHEMA public TO loader;
                               GRANT INSERT ON ALL TABLES IN SCHEMA spanclock TO loader;
                               GRANT UPDATE ON spanclock.txn_numbers TO loader""")
        self.psql(copy.info.dbname, "\\connect - loader\n" + self.dump("-O", "--no-comments"))
        self.assert_whole(copy)

    def test_a_parallel_restore_keeps_publications_and_may_read_the_clock(self) -> None:
        self.db.execute("""CREATE PUBLICATION listed FOR TABLE entries, spanclock.commits;
            CREATE PUBLICATION by_schema FOR TABLES IN SCHEMA spanclock;
            ALTER TABLE parted ADD CHECK (amount < (spanclock.now()).earliest_ns);
            CREATE MATERIALIZED VIEW noted AS SELECT * FROM spanclock.now()""")
        archive = open_folder(self.cleanup) / "dump"
        self.dump("--jobs=3", "--format=directory", f"--file={archive}")
        copy = self.restore("")
        subprocess.run([pg_config("--bindir") / "pg_restore", "--jobs=4", "-d", copy.info.dsn,
                        archive], check=True)
        published = "SELECT pubname, tablename FROM pg_publication_tables ORDER BY 1, 2"
        self.assertEqual(copy.execute(published).fetchall(), self.db.execute(published).fetchall())
        self.assert_whole(copy)

    def test_a_generated_column_keeps_its_functions(self) -> None:
        self.db.execute(FEES.format("RETURN $1 * rate()"))
        self.assertRaises(errors.IntegrityConstraintViolation, self.db.execute, NEW_RATE)
        self.db.execute("ALTER FUNCTION rate COST 5; ALTER FUNCTION fee_of RENAME TO fee")
        self.assert_whole(self.restore(self.dump()))

    def test_a_restore_that_computes_other_values_refuses_the_past(self) -> None:
        self.db.execute(FEES.format("LANGUAGE plpgsql AS 'BEGIN RETURN $1 * public.rate(); END'"))
        self.db.execute(NEW_RATE)
        self.assert_refuses(self.restore(self.dump()), self.at_ns)

    def test_a_column_s_type_gains_no_attribute_until_a_dump_has_ended(self) -> None:
        self.db.execute("""CREATE TYPE town AS (name text); CREATE DOMAIN towns AS town[];
                           CREATE TYPE route AS (via towns); ALTER TABLE entries ADD route route""")
        self.other.execute("""BEGIN ISOLATION LEVEL REPEATABLE READ;
                              SELECT spanclock.dump_is_whole_to()""")
        self.assertRaises(errors.LockNotAvailable, self.db.execute,
                          "SET lock_timeout = '100ms'; ALTER TYPE town ADD ATTRIBUTE land text")

    def test_a_copy_of_a_template_refuses_what_the_original_showed_later(self) -> None:
        self.assert_whole(self.db)
        for db in self.db, self.other:
            db.close()
        with self.server.connect() as db:
            db.execute(f"CREATE DATABASE twin TEMPLATE {self.name}")
        original, twin = self.connect(), self.connect("twin")
        original.execute("INSERT INTO entries VALUES (2)")
        self.assertEqual(snapshot(original, later_ns := latest(original)), [1, 2])
        self.assert_refuses(twin, later_ns)
        self.assert_whole(twin)
        twin.execute("CALL spanclock.reopen_last_promotion()")
        self.assertEqual(snapshot(twin, later_ns), [1])

    def test_a_restart_makes_no_copy(self) -> None:
        self.restart()
        self.assert_whole(self.db)
        self.assertEqual(value(self.db, "SELECT count(*) FROM spanclock.gaps"), 0)


if __name__ == "__main__":
    unittest.main()
