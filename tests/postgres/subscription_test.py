#!/usr/bin/python3
"""No logical replication or takeover changes a finished snapshot."""

import itertools
import socket
import time
import unittest

from fixtures import LedgerCase, latest, propose_entry, snapshot, stamps
from psycopg import errors
from servers import open_folder, value, wait_until


class Logical(LedgerCase):
    """self.db publishes, and self.copy subscribes."""

    settings = ("wal_retrieve_retry_interval = 200ms",)  # the pause between two workers' starts

    def subscribe(self, tables: str, two_phase: bool = False) -> None:
        self.copy = self.create_database(f"{self.name}_copy")
        self.create_ledger(self.copy)
        self.copy.execute("INSERT INTO entries VALUES (1)")
        self.db.execute(f"CREATE PUBLICATION p FOR TABLE {tables}")
        self.db.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [self.name])
        self.copy.execute(f"""CREATE SUBSCRIPTION {self.name} CONNECTION
            '{self.server.conninfo(self.name)}' PUBLICATION p
            WITH (create_slot = false, copy_data = false, disable_on_error = true,
                  two_phase = {two_phase})""")
        self.addCleanup(self.copy.execute, f"DROP SUBSCRIPTION {self.name}")

    def publish(self, tables: str) -> None:
        self.db.execute(f"ALTER PUBLICATION p SET TABLE {tables}")
        self.copy.execute(
            f"ALTER SUBSCRIPTION {self.name} REFRESH PUBLICATION WITH (copy_data = false)")

    def scope_after(self, scope: str) -> str:
        self.db.execute("CALL spanclock.use_scope(%s)", [scope])
        txn = value(self.db, "SELECT spanclock.txn()")
        wait_until(lambda: value(self.copy, """SELECT count(*) FROM spanclock.commits
                                               WHERE txn = %s""", txn), "the stamp")
        return str(value(self.copy, "SELECT string_agg(scope, ',') FROM spanclock.timescale"))

    def test_rows_with_another_server_s_numbers_are_refused(self) -> None:
        self.subscribe("entries")
        at_ns = latest(self.copy)
        self.assertEqual(snapshot(self.copy, at_ns), [1])
        self.db.execute("INSERT INTO entries VALUES (2)")
        wait_until(lambda: 2 in stamps(self.copy) or not value(
            self.copy, "SELECT subenabled FROM pg_subscription"), "the row or its refusal")
        self.assertEqual(snapshot(self.copy, at_ns), [1])

    def test_rows_without_them_are_stamped_as_they_arrive(self) -> None:
        self.subscribe("entries (amount)")
        at_ns = value(self.copy, "CALL spanclock.read_at()")
        self.db.execute("INSERT INTO entries VALUES (2)")
        wait_until(lambda: 2 in stamps(self.copy), "the row")
        self.assertEqual(snapshot(self.copy, at_ns), [1])
        self.assertEqual(snapshot(self.copy, latest(self.copy)), [1, 2])

    def test_a_subscriber_to_stamps_refuses_snapshots(self) -> None:
        self.subscribe("entries, spanclock.commits")
        self.assertRaisesRegex(errors.FeatureNotSupported, "subscriber", snapshot, self.copy, 0)

    def test_its_ledger_takes_the_publisher_s_rows_beside_its_own(self) -> None:
        self.subscribe("entries, spanclock.commits")
        self.db.execute("INSERT INTO entries VALUES (2)")
        wait_until(lambda: stamps(self.copy).get(2) == stamps(self.db)[2], "the row")

    def test_but_not_if_it_has_given_a_snapshot(self) -> None:
        self.subscribe("entries (amount)")
        self.copy.execute("CALL spanclock.read_at()")
        self.publish("entries, spanclock.commits")
        self.db.execute("INSERT INTO entries VALUES (2)")
        wait_until(lambda: 2 in stamps(self.copy) or not value(
            self.copy, "SELECT subenabled FROM pg_subscription"), "the row or its refusal")
        self.assertNotIn(2, stamps(self.copy))

    def test_unless_a_superuser_has_discarded_it_since(self) -> None:
        self.subscribe("entries (amount)")
        self.copy.execute("CALL spanclock.discard_snapshots()")
        at_ns = value(self.copy, "CALL spanclock.read_at()")
        self.publish("entries, spanclock.commits")
        self.db.execute("INSERT INTO entries VALUES (2)")
        wait_until(lambda: not value(self.copy, "SELECT bool_or(subenabled) FROM pg_subscription"),
                   "the refusal")
        self.copy.execute("CALL spanclock.discard_snapshots()")
        self.copy.execute(f"ALTER SUBSCRIPTION {self.name} ENABLE")
        wait_until(lambda: 2 in stamps(self.copy), "the row")
        self.publish("entries (amount)")
        self.copy.execute("CALL spanclock.reopen_last_promotion()")
        self.assertRaises(errors.SnapshotTooOld, snapshot, self.copy, at_ns)
        self.assertEqual(snapshot(self.copy, latest(self.copy)), [1, 2])

    def test_a_subscriber_to_numbers_without_stamps_refuses_snapshots(self) -> None:
        self.subscribe("entries (amount)")
        for db in self.db, self.copy:
            db.execute("CREATE TABLE loose (txn bigint)")
        self.publish("loose")
        self.assertRaisesRegex(errors.FeatureNotSupported, "subscriber", snapshot, self.copy, 0)

    def test_a_subscriber_that_takes_over_refuses_the_past_until_it_is_reopened(self) -> None:
        self.subscribe("spanclock.commits")
        self.db.execute("INSERT INTO entries VALUES (2)")
        wait_until(lambda: value(self.copy, "SELECT count(*) FROM spanclock.commits") == 2, "it")
        first = latest(self.copy)
        reopen = "CALL spanclock.reopen_last_promotion()"
        self.assertRaises(errors.ObjectNotInPrerequisiteState, self.copy.execute, reopen)
        self.publish("entries (amount)")
        self.assertRaises(errors.SnapshotTooOld, snapshot, self.copy, first)
        self.assertEqual(snapshot(self.copy, second := latest(self.copy)), [1])
        self.publish("spanclock.commits")
        self.publish("entries (amount)")
        self.assertRaises(errors.SnapshotTooOld, snapshot, self.copy, second)
        self.copy.execute(reopen)
        self.assertEqual(snapshot(self.copy, second), [1])
        self.assertRaises(errors.SnapshotTooOld, snapshot, self.copy, first)

    def test_a_subscription_that_is_rolled_back_leaves_the_past_open(self) -> None:
        self.subscribe("entries (amount)")
        at_ns = value(self.copy, "CALL spanclock.read_at()")
        self.db.execute("CREATE PUBLICATION stamps FOR TABLE spanclock.commits")
        self.copy.execute(f"""BEGIN; CREATE SUBSCRIPTION undone CONNECTION
            '{self.server.conninfo(self.name)}' PUBLICATION stamps WITH (create_slot = false)""")
        self.assertRaises(errors.FeatureNotSupported, snapshot, self.copy, at_ns)
        self.copy.rollback()
        self.assertEqual(snapshot(self.copy, at_ns), [1])

    def test_no_snapshot_rests_on_a_drop_of_the_subscription_that_may_be_rolled_back(self) -> None:
        self.subscribe("entries (amount)")
        self.db.execute("CREATE PUBLICATION stamps FOR TABLE spanclock.commits")
        self.copy.execute(f"""CREATE SUBSCRIPTION kept CONNECTION
            '{self.server.conninfo(self.name)}' PUBLICATION stamps
            WITH (create_slot = false, enabled = false, slot_name = NONE)""")
        self.addCleanup(self.copy.execute, "DROP SUBSCRIPTION IF EXISTS kept")
        with self.copy.transaction(force_rollback=True):
            self.copy.execute("DROP SUBSCRIPTION kept")
            self.assertRaises(errors.InvalidTransactionState, self.copy.execute,
                              "CALL spanclock.read_at()")
        self.copy.execute("DROP SUBSCRIPTION kept")
        self.assertEqual(snapshot(self.copy, latest(self.copy)), [1])

    def test_a_subscription_without_tables_stops_snapshots_that_it_could_change(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1); CREATE TEMP TABLE scratch (LIKE entries)")
        self.db.execute(f"""CREATE SUBSCRIPTION idle CONNECTION '{self.server.conninfo(self.name)}'
                            PUBLICATION p WITH (connect = false, slot_name = NONE)""")
        self.addCleanup(self.db.execute, "DROP SUBSCRIPTION IF EXISTS idle")
        self.assertEqual(snapshot(self.db, at_ns := latest(self.db)), [1])
        self.db.execute("CREATE TABLE loose (LIKE entries)")
        self.assertRaises(errors.FeatureNotSupported, snapshot, self.db, at_ns)
        self.db.execute("DROP SUBSCRIPTION idle")
        self.assertEqual(snapshot(self.db, at_ns), [1])

    def test_an_update_takes_it_for_one_to_the_stamps_only_if_some_are_foreign(self) -> None:
        for self.version, is_foreign in itertools.product("12", (False, True)):
            with self.subTest(version=self.version, is_foreign=is_foreign):
                db = self.create_database(f"idle_{self.version}_{is_foreign:d}")
                self.create_ledger(db)
                db.execute("INSERT INTO entries VALUES (1)")
                at_ns = latest(db)
                if is_foreign:
                    db.execute("INSERT INTO spanclock.commits VALUES (1000, 1)")
                db.execute("""CREATE SUBSCRIPTION idle CONNECTION '' PUBLICATION p
                              WITH (connect = false, slot_name = NONE)""")
                self.addCleanup(db.execute, "DROP SUBSCRIPTION IF EXISTS idle")
                db.execute("ALTER EXTENSION spanclock UPDATE; CALL spanclock.reopen_old_past()")
                if is_foreign:
                    self.assertRaises(errors.FeatureNotSupported, snapshot, db, at_ns)
                    db.execute("DROP SUBSCRIPTION idle")
                    self.assertRaises(errors.SnapshotTooOld, snapshot, db, at_ns)
                    db.execute("CALL spanclock.reopen_last_promotion()")
                self.assertEqual(snapshot(db, at_ns), [1])

    def test_a_subscriber_follows_its_publisher_s_scope_until_it_chooses_one(self) -> None:
        self.subscribe("spanclock.timescale, spanclock.commits")
        self.copy.execute("DELETE FROM spanclock.timescale")
        for scope in "cluster", "site", "cluster":
            self.assertEqual(self.scope_after(scope), scope)
        self.copy.execute("CALL spanclock.use_scope('cluster')")
        for scope in "site", "cluster", "site":
            self.assertEqual(self.scope_after(scope), "cluster")

    def test_it_follows_though_its_worker_has_rolled_a_change_back(self) -> None:
        self.subscribe("spanclock.timescale, spanclock.commits")
        self.copy.execute("DELETE FROM spanclock.timescale")
        self.assertEqual(self.scope_after("cluster"), "cluster")
        self.copy.execute("VACUUM (FULL, FREEZE) spanclock.timescale")
        self.copy.execute("ALTER TABLE spanclock.commits ADD CONSTRAINT no CHECK (false) NOT VALID")
        self.db.execute("CALL spanclock.use_scope('site'); SELECT spanclock.txn()")
        wait_until(lambda: not value(self.copy, "SELECT bool_or(subenabled) FROM pg_subscription"),
                   "the error")
        self.copy.execute("ALTER TABLE spanclock.commits DROP CONSTRAINT no")
        self.copy.execute(f"ALTER SUBSCRIPTION {self.name} ENABLE")
        self.assertEqual(self.scope_after("site"), "site")

    def test_one_that_followed_it_under_version_2_goes_on_doing_so(self) -> None:
        self.version = "2"
        self.subscribe("spanclock.timescale, spanclock.commits")
        self.assertEqual(self.scope_after("cluster"), "cluster")
        self.copy.execute("ALTER EXTENSION spanclock UPDATE")
        self.assertEqual(self.scope_after("site"), "site")

    def prepare_a_stamp_on_both(self, version: str) -> None:
        self.version = version
        self.subscribe("spanclock.commits", two_phase=True)
        propose_entry(self.db, 2)
        self.db.execute("PREPARE TRANSACTION 'transfer'")
        wait_until(lambda: value(self.db, "SELECT count(*) FROM pg_prepared_xacts") == 2, "it")

    def test_under_version_2_no_snapshot_misses_what_a_worker_has_prepared(self) -> None:
        self.prepare_a_stamp_on_both("2")
        self.publish("entries (amount)")
        update = "ALTER EXTENSION spanclock UPDATE"
        self.copy.execute("SET lock_timeout = '100ms'")
        try:
            self.assertRaises(errors.SnapshotTooOld, snapshot, self.copy, latest(self.copy))
            self.assertRaises(errors.LockNotAvailable, self.copy.execute, update)
        finally:
            self.copy.execute("RESET lock_timeout")
            self.db.execute("COMMIT PREPARED 'transfer'")
        self.copy.execute(update)
        self.assertEqual(snapshot(self.copy, at_ns := latest(self.copy)), [1])
        propose_entry(self.copy, 3)
        self.copy.execute("PREPARE TRANSACTION 'own'")
        self.addCleanup(self.copy.execute, "ROLLBACK PREPARED 'own'")
        self.copy.execute("SET lock_timeout = '5s'")
        self.assertEqual(snapshot(self.copy, at_ns), [1])

    def update_beside_a_prepared_stamp(self, version: str) -> None:
        self.prepare_a_stamp_on_both(version)
        update = "ALTER EXTENSION spanclock UPDATE"
        self.copy.execute("SET deadlock_timeout = '20ms'; SET lock_timeout = '300ms'")
        self.assertRaises(errors.LockNotAvailable, self.copy.execute, update)
        self.copy.execute("RESET lock_timeout; SET statement_timeout = '30s'")
        updating = self.pool.submit(self.copy.execute, update)
        time.sleep(1)  # longer than ten tries from version 1
        self.db.execute("INSERT INTO entries VALUES (3)")
        self.db.execute("COMMIT PREPARED 'transfer'")
        updating.result()
        self.assertEqual(value(self.copy, "SELECT count(*) FROM spanclock.commits"), 3)

    def test_an_update_from_version_1_gives_way_to_a_two_phase_worker(self) -> None:
        self.update_beside_a_prepared_stamp("1")

    def test_an_update_from_version_2_gives_way_to_a_two_phase_worker(self) -> None:
        self.update_beside_a_prepared_stamp("2")

    def test_reading_the_clock_leaves_a_seeded_subscriber_s_ledgers_open(self) -> None:
        self.db.execute("CREATE PUBLICATION p FOR TABLE entries, spanclock.commits")
        self.db.execute("SELECT pg_create_logical_replication_slot('seeded', 'pgoutput')")
        copy = self.create_database("seeded")
        self.psql("seeded", self.dump())
        copy.execute(f"""CREATE SUBSCRIPTION seeded CONNECTION '{self.server.conninfo(self.name)}'
                         PUBLICATION p WITH (create_slot = false, copy_data = false)""")
        self.addCleanup(copy.execute, "DROP SUBSCRIPTION IF EXISTS seeded")
        for amount, use in enumerate(("SELECT spanclock.now()", "SELECT spanclock.wait_past(0)",
                                      "CALL spanclock.use_scope('site')")):
            copy.execute(use)
            self.db.execute("INSERT INTO entries VALUES (%s)", [amount])
            wait_until(lambda: stamps(copy) == stamps(self.db), f"a row after {use}")
        self.assertEqual(snapshot(self.db, at_ns := latest(self.db)), [0, 1, 2])
        copy.execute("DROP SUBSCRIPTION seeded")
        self.assertRaises(errors.SnapshotTooOld, snapshot, copy, at_ns)
        self.assertRaises(errors.IntegrityConstraintViolation, copy.execute,
                          "INSERT INTO entries TABLE entries")
        copy.execute("CALL spanclock.reopen_last_promotion()")
        self.assertEqual(snapshot(copy, at_ns), [0, 1, 2])

    def test_a_seed_is_compared_with_its_dump_before_more_rows_come(self) -> None:
        self.db.execute("""ALTER TABLE entries ADD note text;
            CREATE TRIGGER sums_all_columns BEFORE INSERT ON entries FOR EACH ROW WHEN (false)
              EXECUTE FUNCTION suppress_redundant_updates_trigger();
            INSERT INTO entries (amount, note)
              SELECT 1, string_agg(md5(n::text), '') FROM generate_series(1, 1000) n;
            CREATE PUBLICATION p FOR TABLE entries, spanclock.commits""")
        at_ns = latest(self.db)
        for amount, name in enumerate(("sound_seed", "changed_seed"), start=1):
            self.db.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
            copy = self.create_database(name)
            self.psql(name, self.dump().replace("FROM stdin;\n1\t", f"FROM stdin;\n{amount}\t"))
            copy.execute(f"""CREATE SUBSCRIPTION {name} CONNECTION
                '{self.server.conninfo(self.name)}' PUBLICATION p
                WITH (create_slot = false, copy_data = false)""")
            self.db.execute("INSERT INTO entries VALUES (%s)", [10 * amount])
            wait_until(lambda: stamps(copy).get(10 * amount), "the row")
            copy.execute(f"DROP SUBSCRIPTION {name}")
            copy.execute("CALL spanclock.reopen_last_promotion()")
        self.assertEqual(snapshot(self.connect("sound_seed"), at_ns), [1])
        self.assertRaises(errors.SnapshotTooOld, snapshot, self.connect("changed_seed"), at_ns)

    def test_a_seeded_subscriber_may_commit_before_it_subscribes(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.db.execute("CREATE PUBLICATION p FOR TABLE entries, spanclock.commits")
        self.db.execute("SELECT pg_create_logical_replication_slot('used', 'pgoutput')")
        dump = self.dump()
        self.db.execute("INSERT INTO entries VALUES (2)")
        at_ns = latest(self.db)
        copy = self.create_database("used")
        self.psql("used", f"{dump} INSERT INTO public.entries VALUES (3)")
        self.assertGreater(value(copy, "SELECT spanclock.txn()"),
                           value(self.db, "SELECT spanclock.txn()") + 10**12)
        copy.execute(f"""CREATE SUBSCRIPTION used CONNECTION '{self.server.conninfo(self.name)}'
                         PUBLICATION p WITH (create_slot = false, copy_data = false)""")
        self.addCleanup(copy.execute, "DROP SUBSCRIPTION IF EXISTS used")
        wait_until(lambda: 2 in stamps(copy), "the row")
        copy.execute("DROP SUBSCRIPTION used")
        copy.execute("CALL spanclock.reopen_last_promotion()")
        self.assertRaises(errors.SnapshotTooOld, snapshot, copy, at_ns)  # the dump's gap stays
        self.assertEqual(snapshot(copy, latest(copy)), [1, 2, 3])

    def test_a_new_connection_costs_the_past_unless_the_publisher_answers(self) -> None:
        self.subscribe("spanclock.commits")
        self.copy.execute(f"ALTER SUBSCRIPTION {self.name} DISABLE")
        folder = open_folder(self.cleanup)
        silent = self.cleanup.enter_context(socket.socket(socket.AF_UNIX))
        silent.bind(f"{folder}/.s.PGSQL.5432")
        (folder / ".s.PGSQL.5432").chmod(0o777)
        silent.listen()
        doubts: list[str | None] = []
        self.copy.add_notice_handler(lambda note: doubts.append(note.message_detail))
        for conninfo in f"host={folder} port=5432", self.server.conninfo(self.name):
            self.copy.execute(f"ALTER SUBSCRIPTION {self.name} CONNECTION '{conninfo}'")
            self.assertEqual(doubts, ["It could not be asked: it gave no answer within 5 s"])
            self.assertEqual(value(self.copy, "SELECT count(*) FROM spanclock.gaps"), 1)

    def test_so_does_a_publisher_that_may_lack_the_gap_over_its_old_past(self) -> None:
        self.db.execute("CALL spanclock.discard_snapshots(); DROP EXTENSION spanclock CASCADE")
        self.db.execute("DROP TABLE entries; CREATE EXTENSION spanclock VERSION '4'")
        self.db.execute("CALL spanclock.use_scope('site')")
        at_ns = latest(self.db)
        self.subscribe("spanclock.commits")
        self.publish("spanclock.timescale")
        self.copy.execute("CALL spanclock.reopen_last_promotion()")
        self.assertRaises(errors.SnapshotTooOld, snapshot, self.copy, at_ns)

    def test_a_seed_that_was_compared_takes_no_partition_with_old_rows(self) -> None:
        self.db.execute("""CREATE TABLE parted (amount int) PARTITION BY LIST (amount);
            CREATE TABLE one PARTITION OF parted FOR VALUES IN (1);
            CALL spanclock.make_ledger('parted'); INSERT INTO parted VALUES (1);
            CREATE PUBLICATION p FOR TABLE spanclock.commits""")
        copy = self.create_database("compared")
        self.psql("compared", self.dump())
        copy.execute(f"""CREATE SUBSCRIPTION compared CONNECTION '{self.server.conninfo(self.name)}'
            PUBLICATION p WITH (create_slot = false, enabled = false, slot_name = NONE)""")
        self.addCleanup(copy.execute, "DROP SUBSCRIPTION compared")
        copy.execute("CREATE TABLE two (LIKE one); INSERT INTO two SELECT 2, txn FROM one")
        self.assertRaises(errors.IntegrityConstraintViolation, copy.execute,
                          "ALTER TABLE parted ATTACH PARTITION two FOR VALUES IN (2)")
        copy.execute("CREATE TABLE rest PARTITION OF parted DEFAULT")

    def test_a_publication_of_all_tables_hinders_nothing(self) -> None:
        self.db.execute("CREATE PUBLICATION everything FOR ALL TABLES")
        self.db.execute("CALL spanclock.use_scope('cluster')")
        self.db.execute("CALL spanclock.discard_snapshots(); CALL spanclock.discard_snapshots()")
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.assertEqual(snapshot(self.db, latest(self.db)), [1])


if __name__ == "__main__":
    unittest.main()
