#!/usr/bin/python3
"""A copy of a database answers only for the times that it can show it holds."""

import subprocess
import unittest

from fixtures import LedgerCase, latest, snapshot, stamps
from psycopg import errors
from servers import Connection, open_folder, pg_config, value, wait_until

FEES = """CREATE FUNCTION rate() RETURNS int IMMUTABLE RETURN 1;
    CREATE FUNCTION fee_of(int) RETURNS int IMMUTABLE {};
    CREATE TABLE fees (amount int, fee numeric GENERATED ALWAYS AS (fee_of(amount)) STORED);
    CALL spanclock.make_ledger('fees'); INSERT INTO fees VALUES (1)"""
QUOTED = "LANGUAGE plpgsql AS 'BEGIN RETURN $1 * public.rate(); END'"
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
        for option in ("--format=plain", "--inserts", "--exclude-table=entries",
                       "--exclude-table=spanclock.manifest"):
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
                       "--exclude-table=spanclock.gaps"):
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

    def test_a_trigger_on_restored_rows_costs_the_past_unless_a_checksum_clears_it(self) -> None:
        for self.version, change, fires, is_whole in (
                ("5", 1, True, False), ("5", 0, True, True), ("5", 1, False, True),
                ("3", 1, True, False), ("3", 1, False, True)):
            with self.subTest(version=self.version, change=change, fires=fires):
                self.name = f"triggered_{self.copies}"
                self.create_ledger(db := self.create_database(self.name))
                db.execute(f"""CREATE FUNCTION add() RETURNS trigger LANGUAGE plpgsql
                      AS 'BEGIN NEW.amount := NEW.amount + {change}; RETURN NEW; END';
                    CREATE TRIGGER add BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add();
                    INSERT INTO entries VALUES (1)""")
                at_ns = latest(db)
                copy = self.restore(self.dump("-s") + self.dump("-a") if fires else self.dump())
                if self.version == "3":
                    copy.execute("CALL spanclock.reopen_old_past()")
                if is_whole:
                    self.assertEqual(snapshot(copy, at_ns), [1 + change])
                else:
                    self.assertRaises(errors.SnapshotTooOld, snapshot, copy, at_ns)

    def test_a_generated_column_keeps_its_functions(self) -> None:
        self.db.execute(FEES.format("RETURN $1 * rate()"))
        for change in NEW_RATE, "ALTER FUNCTION fee_of STRICT":
            self.assertRaises(errors.IntegrityConstraintViolation, self.db.execute, change)
        self.db.execute("ALTER FUNCTION rate COST 5; ALTER FUNCTION fee_of RENAME TO fee")
        self.assert_whole(self.restore(self.dump()))

    def test_a_restore_that_computes_other_values_refuses_the_past(self) -> None:
        self.db.execute(FEES.format(QUOTED))
        self.db.execute(NEW_RATE)
        self.assert_refuses(self.restore(self.dump()), self.at_ns)

    def test_so_does_one_that_swaps_two_columns_of_a_user_s_type(self) -> None:
        self.db.execute("""CREATE TYPE side AS ENUM ('debit', 'credit');
            CREATE FUNCTION rate() RETURNS int IMMUTABLE RETURN 1;
            CREATE FUNCTION side_of(int) RETURNS side IMMUTABLE LANGUAGE sql
              AS 'SELECT (enum_range(NULL::public.side))[1 + ($1 + public.rate()) % 2]';
            CREATE TABLE sides (own side GENERATED ALWAYS AS (side_of(0)) STORED,
                                other side GENERATED ALWAYS AS (side_of(1)) STORED);
            CALL spanclock.make_ledger('sides'); INSERT INTO sides DEFAULT VALUES""")
        self.assert_whole(self.restore(self.dump()))
        self.db.execute(NEW_RATE)
        self.assert_refuses(self.restore(self.dump()), self.at_ns)

    def test_other_settings_and_a_migration_before_the_first_use_change_no_checksum(self) -> None:
        self.db.execute('''CREATE TABLE "a, ""b""" (
              gone int, "x, y" timestamptz DEFAULT now(), span interval DEFAULT '1 day 2 s',
              share float DEFAULT pi(), raw bytea DEFAULT 'x', source regclass DEFAULT 'entries',
              note text, size int GENERATED ALWAYS AS (length(note)) STORED)
              PARTITION BY LIST (share);
            ALTER TABLE "a, ""b""" DROP gone; CREATE TABLE rest PARTITION OF "a, ""b""" DEFAULT;
            CALL spanclock.make_ledger('"a, ""b"""');
            INSERT INTO rest (note) VALUES (NULL), (repeat('long', 100000))''')
        copy = self.restore(self.dump())
        copy.execute('''SET TimeZone = 'Asia/Tokyo'; SET DateStyle = German;
            SET IntervalStyle = iso_8601; SET extra_float_digits = -3; SET bytea_output = escape;
            SET quote_all_identifiers = on; ALTER TABLE "a, ""b""" RENAME TO plain;
            ALTER TABLE plain RENAME note TO remark; ALTER TABLE plain ADD note int DEFAULT 7;
            CREATE TABLE "a, ""b""" ()''')
        self.assert_whole(copy)
        self.assertEqual(value(copy, "SHOW TimeZone"), "Asia/Tokyo")

    def test_text_that_has_no_form_in_utf_8_is_summed_too(self) -> None:
        for encoding in "SQL_ASCII", "WIN1252":
            self.name = encoding.lower()
            for name in self.name, f"{self.name}_copy":
                self.db.execute(
                    f"CREATE DATABASE {name} TEMPLATE template0 LOCALE 'C' ENCODING {encoding}")
            self.create_ledger(db := self.connect())
            db.execute(r"""ALTER TABLE entries ADD mark text GENERATED ALWAYS AS (E'\x81') STORED;
                           INSERT INTO entries VALUES (1)""")
            at_ns = latest(db)
            archive = open_folder(self.cleanup) / "dump"
            self.dump(f"--file={archive}")
            self.psql(f"{self.name}_copy", f"\\include {archive}")
            self.assertEqual(snapshot(self.connect(f"{self.name}_copy"), at_ns), [1])

    def test_under_row_security_the_checksum_covers_what_the_dump_shows(self) -> None:
        self.db.execute(FEES.format(QUOTED))
        backup = self.connect_as_new("backup")
        self.db.execute("""GRANT pg_read_all_data TO backup;
                           ALTER TABLE fees ENABLE ROW LEVEL SECURITY;
                           CREATE POLICY small ON fees USING (amount < 5)""")

        def restored() -> Connection:
            archive = open_folder(self.cleanup) / "dump"
            self.dump("--role=backup", "--enable-row-security", "-j3", "-Fd", f"--file={archive}")
            return self.restore(subprocess.check_output(
                [pg_config("--bindir") / "pg_restore", "-f-", archive], text=True))

        self.assert_whole(restored())
        self.db.execute(NEW_RATE)
        self.assert_refuses(restored(), self.at_ns)
        checksum = "SELECT checksum FROM spanclock.tally('fees'::regclass, 'amount')"
        self.assertEqual(value(backup, checksum), 0)  # a table that is left out runs no policy
        backup.execute("BEGIN; TABLE pg_extension; LOCK fees IN ACCESS SHARE MODE")
        self.assertNotEqual(shown := value(backup, checksum), 0)
        self.db.execute("INSERT INTO fees VALUES (7)")
        self.assertEqual(value(backup, checksum), shown)
        self.assertEqual(value(self.connect_as_new("outsider"), checksum), 0)

    def test_a_ledger_that_is_left_out_may_be_locked_or_about_to_be(self) -> None:
        self.other.execute("BEGIN; TABLE entries")
        locking = self.pool.submit(self.db.execute, "BEGIN; LOCK entries")
        self.addCleanup(self.other.rollback)
        wait_until(lambda: value(self.other, "SELECT count(*) FROM pg_locks WHERE NOT granted"),
                   "the lock's wait")
        dumps = [self.dump("--exclude-table=entries")]
        self.other.rollback()
        locking.result()
        dumps.append(self.dump("--exclude-table=entries"))
        self.db.rollback()
        for dump in dumps:
            self.assert_whole(self.restore(dump))
            self.assert_refuses(self.restore(dump + self.dump("-s", "--table=entries")), self.at_ns)

    def test_a_dump_remembers_that_the_extension_was_dropped(self) -> None:
        self.db.execute("""CALL spanclock.discard_snapshots(); DROP EXTENSION spanclock CASCADE;
                           ALTER TABLE entries DROP txn""")
        for db in self.restore(self.dump()), self.db:
            db.execute("CREATE EXTENSION spanclock")
            db.execute("BEGIN; CALL spanclock.use_scope('site'); ROLLBACK")
            db.execute("CALL spanclock.use_scope('site'); CALL spanclock.make_ledger('entries')")
            self.assert_refuses(db, self.at_ns)
        later_ns = latest(self.db)
        self.assertEqual(snapshot(copy := self.restore(self.dump()), later_ns), [1, 9])
        self.assert_refuses(copy, self.at_ns)
        self.db.execute("CALL spanclock.discard_snapshots(); DROP EXTENSION spanclock CASCADE")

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
        self.db.execute("CALL spanclock.reopen_last_restart()")
        self.assert_whole(self.db)
        self.assertEqual(value(self.db, "SELECT count(*) FROM spanclock.gaps"), 0)


if __name__ == "__main__":
    unittest.main()
