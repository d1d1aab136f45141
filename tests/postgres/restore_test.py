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

    def test_the_right_to_write_all_data_is_not_enough(self) -> None:
        self.db.execute("CREATE USER wide IN ROLE pg_write_all_data, pg_read_all_data")
        copy = self.restore(self.dump())
        self.assertRaises(errors.IntegrityConstraintViolation,
                          self.connect(copy.info.dbname, "wide").execute,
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
        self.db.execute("ALTER TABLE loose ALTER amount TYPE bigint")
        self.db.execute("CALL spanclock.make_ledger('loose')")
        self.assertRaises(subprocess.CalledProcessError, self.dump, begun)

    def test_a_dump_fails_if_a_name_has_come_to_mean_other_rows(self) -> None:
        for schema in "blue", "green":
            self.db.execute(f"CREATE SCHEMA {schema}")
            for table in f"{schema}.debits", f"{schema}.credits":
                self.db.execute(f"""CREATE TABLE {table} (net int, gross int);
                    CALL spanclock.make_ledger('{table}'); INSERT INTO {table} VALUES (1, 2)""")
        for swap in (
                """ALTER TABLE blue.debits RENAME TO t; ALTER TABLE blue.credits RENAME TO debits;
                   ALTER TABLE blue.t RENAME TO credits""",
                """ALTER TABLE blue.debits RENAME net TO t;
                   ALTER TABLE blue.debits RENAME gross TO net;
                   ALTER TABLE blue.debits RENAME t TO gross""",
                """ALTER TABLE blue.debits SET SCHEMA public;
                   ALTER TABLE green.debits SET SCHEMA blue;
                   ALTER TABLE public.debits SET SCHEMA green""",
                """ALTER SCHEMA blue RENAME TO t; ALTER SCHEMA green RENAME TO blue;
                   ALTER SCHEMA t RENAME TO green"""):
            with self.subTest(swap), self.other.transaction():
                self.other.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
                begun = f"--snapshot={value(self.other, 'SELECT pg_export_snapshot()')}"
                self.db.execute("ALTER TABLE entries ADD IF NOT EXISTS note text")
                self.dump(begun)
                self.db.execute(swap)
                self.assertRaises(subprocess.CalledProcessError, self.dump, begun)

    def test_a_dump_fails_beside_a_new_partition_only_if_that_takes_an_old_name(self) -> None:
        self.db.execute("""CREATE TABLE days (day int) PARTITION BY LIST (day);
            CREATE TABLE first PARTITION OF days FOR VALUES IN (1);
            CALL spanclock.make_ledger('days')""")
        self.other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        begun = f"--snapshot={value(self.other, 'SELECT pg_export_snapshot()')}"

        def load(name: str, day: int) -> None:
            self.db.execute(f"BEGIN; CREATE TABLE {name} PARTITION OF days FOR VALUES IN ({day})")
            with self.db.cursor().copy(f"COPY {name} (day) FROM STDIN (FREEZE)") as rows:
                rows.write_row((day,))
            self.db.commit()

        load("second", 2)
        self.assertEqual(snapshot(self.restore(self.dump(begun)), self.at_ns, "entries"), [1])
        self.db.execute("DROP TABLE first")
        load("first", 1)
        check = "SELECT spanclock.dump_is_whole_to()"
        self.assertRaises(errors.SerializationFailure, self.other.execute, check)

    def test_a_dump_fails_if_a_new_schema_s_ledger_takes_an_old_name(self) -> None:
        create = "CREATE SCHEMA books; CREATE TABLE books.days (day int)"
        self.db.execute(create)
        self.other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        self.db.execute(f"""DROP SCHEMA books CASCADE; {create};
                            CALL spanclock.make_ledger('books.days')""")
        self.assertRaises(errors.SerializationFailure, self.other.execute,
                          "SELECT spanclock.dump_is_whole_to()")

    def test_a_dump_fails_if_a_table_has_left_its_ledger_and_then_changed(self) -> None:
        check = "SELECT spanclock.dump_is_whole_to()"
        self.db.execute("""CREATE TABLE days (day int) PARTITION BY LIST (day);
                           CALL spanclock.make_ledger('days')""")
        for day, change in enumerate(("DROP TABLE day0", "ALTER TABLE day1 RENAME TO spare",
                                      "TRUNCATE day2", "ALTER TABLE day3 RENAME day TO night")):
            self.db.execute(f"CREATE TABLE day{day} PARTITION OF days FOR VALUES IN ({day})")
            with self.subTest(change), self.other.transaction(force_rollback=True):
                self.other.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
                self.db.execute(f"ALTER TABLE days DETACH PARTITION day{day}")
                self.other.execute(f"SAVEPOINT s; {check}; ROLLBACK TO s")
                self.db.execute(change)
                self.assertRaises(errors.SerializationFailure, self.other.execute, check)

    def test_a_dump_fails_if_a_schema_has_had_another_name_meanwhile(self) -> None:
        check = "SELECT spanclock.dump_is_whole_to()"
        there_and_back = "ALTER SCHEMA public RENAME TO old", "ALTER SCHEMA old RENAME TO public"
        for rename in there_and_back:
            self.db.execute(rename)
        self.other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        self.db.execute("GRANT CREATE ON SCHEMA public TO PUBLIC")
        self.db.execute(f"BEGIN; {there_and_back[0]}; ROLLBACK")
        self.other.execute(f"SAVEPOINT s; {check}; ROLLBACK TO s")
        for rename in there_and_back:
            self.db.execute(rename)
        self.db.execute("VACUUM pg_namespace")
        self.assertRaises(errors.SerializationFailure, self.other.execute, check)

    def test_a_ledger_s_schema_keeps_its_name_until_a_dump_has_ended(self) -> None:
        passer = self.connect_as_new("onlooker")
        for db in self.other, passer:
            db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT spanclock.dump_is_whole_to()")
        self.db.execute("SET lock_timeout = '100ms'; ALTER SCHEMA public OWNER TO onlooker")
        rename = "ALTER SCHEMA public RENAME TO books"
        self.assertRaises(errors.LockNotAvailable, self.db.execute, rename)
        self.other.rollback()
        self.db.execute(f"BEGIN; {rename}")
        self.assertRaises(subprocess.CalledProcessError, self.dump)
        self.db.commit()

    def test_a_dump_fails_if_it_has_missed_a_discard(self) -> None:
        self.db.execute("""CREATE TABLE days (day int) PARTITION BY LIST (day);
            CREATE TABLE old PARTITION OF days DEFAULT; CALL spanclock.make_ledger('days');
            INSERT INTO days VALUES (1)""")
        self.other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        begun = f"--snapshot={value(self.other, 'SELECT pg_export_snapshot()')}"
        self.db.execute("""CALL spanclock.discard_snapshots();
                           ALTER TABLE days DETACH PARTITION old; TRUNCATE old""")
        self.assertRaises(subprocess.CalledProcessError, self.dump, begun)
        self.assertIn("discard_snapshots", self.dump())

    def test_an_older_transaction_keeps_the_rows_of_a_table_that_joins_a_ledger(self) -> None:
        self.db.execute("""CREATE TABLE loose AS SELECT generate_series(1, 2) AS day;
            CREATE TABLE emptied AS TABLE loose;
            CREATE TABLE days (day int, note text) PARTITION BY LIST (day);
            CALL spanclock.make_ledger('days'); CREATE TABLE part (LIKE days INCLUDING DEFAULTS);
            CREATE INDEX ON part (txn); CREATE UNIQUE INDEX ON part (day);
            INSERT INTO part SELECT day, string_agg(md5(day || '.' || i), '')
              FROM loose, generate_series(1, 1000) i GROUP BY day""")
        rows = "SELECT day, md5(note) FROM part WHERE txn >= 0 ORDER BY day"
        before = self.db.execute(rows).fetchall()
        at_ns = value(self.other, "CALL spanclock.read_at()")
        self.other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        self.db.execute("DELETE FROM part WHERE day = 2; DELETE FROM emptied")
        attach = """UPDATE part SET txn = spanclock.txn();
                    ALTER TABLE days ATTACH PARTITION part DEFAULT;"""
        numbers = self.db.execute("SELECT txn FROM part").fetchall()
        self.db.execute(f"BEGIN; {attach} ROLLBACK")
        self.assertEqual(self.db.execute("SELECT txn FROM part").fetchall(), numbers)
        self.db.execute(attach + "CALL spanclock.make_ledger('loose')")
        self.db.execute("CALL spanclock.make_ledger('emptied')")
        self.db.execute("VACUUM part")
        for scan in "on", "off":
            self.other.execute(f"SET enable_seqscan = {scan}")
            self.assertEqual(self.other.execute(rows).fetchall(), before)
        for table in "loose", "emptied", "days":
            self.assertEqual(value(self.other, f"SELECT count(*) FROM {table}"), 2)
            self.assertEqual(value(self.other, f"""SELECT count(*) FROM {table}
                JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s""", at_ns), 0)
        self.other.rollback()
        self.db.execute("VACUUM part")
        self.restart()
        self.assertEqual(self.db.execute(rows).fetchall(), before[:1])
        self.assertEqual(
            value(self.db, "SELECT count(*) FROM loose JOIN spanclock.commits USING (txn)"), 2)

    def test_only_its_owner_locks_a_table_to_number_its_rows(self) -> None:
        self.assertRaises(errors.InsufficientPrivilege, self.connect_as_new("passer").execute,
                          "SELECT spanclock.number_for_rows('entries')")

    def test_numbers_go_on_above_the_restored_ones(self) -> None:
        high = value(self.db, "SELECT pg_current_xact_id()::text::bigint") + 10**6
        copy = self.restore(f"{self.dump()} INSERT INTO spanclock.commits VALUES ({high}, 1);")
        self.assertGreater(value(copy, "SELECT spanclock.txn()"), high)

    def test_an_earlier_release_s_small_numbers_stay_small(self) -> None:
        copy = self.restore(
            "CREATE EXTENSION spanclock; INSERT INTO spanclock.commits VALUES (7, 1)")
        copy.execute("CALL spanclock.use_scope('site')")
        self.assertLess(value(copy, "SELECT spanclock.txn()"), 2**31)

    def test_a_sequence_that_is_set_back_changes_nothing(self) -> None:
        self.db.execute("SELECT setval('spanclock.txn_numbers', 1, false)")
        self.connect().execute("INSERT INTO entries VALUES (2)")
        self.assertEqual(snapshot(self.db, latest(self.db)), [1, 2])
        self.assertRaises(errors.UniqueViolation, self.db.execute,
                          "INSERT INTO spanclock.timescale VALUES ('cluster', '0/0')")


if __name__ == "__main__":
    unittest.main()
