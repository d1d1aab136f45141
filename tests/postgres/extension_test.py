#!/usr/bin/python3
"""Commits and snapshots on one server."""

import itertools
import os
import re
import shutil
import time
import unittest
from pathlib import Path

from fixtures import (SECOND, STAMPED, LedgerCase, earliest, latest, propose_entry, snapshot,
                      stamps)
from psycopg import errors, OperationalError
from servers import Cluster, Connection, open_folder, value, wait_until


class Extension(LedgerCase):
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

    def test_a_statement_that_began_before_the_proposal_may_not_go_on_after_it(self) -> None:
        self.db.execute("""CREATE TABLE accounts AS SELECT 1 AS id;
            CREATE FUNCTION proposed() RETURNS int LANGUAGE plpgsql
              AS 'DECLARE t bigint; BEGIN CALL spanclock.propose(t); RETURN 1; END'""")
        cursor = "DECLARE c CURSOR FOR TABLE accounts {}; CALL spanclock.propose();"
        for steps in (f"{cursor.format('FOR UPDATE')} FETCH c",
                      f"{cursor.format('FOR SHARE')} MOVE c",
                      "INSERT INTO entries VALUES (proposed())",
                      "UPDATE accounts SET id = proposed()",
                      "WITH w AS (UPDATE accounts SET id = proposed()) SELECT 1"):
            with self.subTest(steps):
                self.db.execute(f"BEGIN; INSERT INTO entries VALUES (1); {steps}")
                self.assertRaises(errors.InvalidTransactionState, self.db.execute, "COMMIT")
        for amount, steps in enumerate((
                cursor.format("FOR UPDATE"), f"{cursor.format('')} FETCH c",
                f"{cursor.format('FOR UPDATE')} FETCH c; CALL spanclock.propose()")):
            self.db.execute(f"BEGIN; INSERT INTO entries VALUES ({amount}); {steps}; COMMIT")
        self.assertEqual(snapshot(self.db, latest(self.db)), [0, 1, 2])

    def test_lastval_is_left_to_the_application(self) -> None:
        self.db.execute("CREATE TABLE keyed (id int GENERATED ALWAYS AS IDENTITY (START 501))")
        self.db.execute("CALL spanclock.make_ledger('keyed'); INSERT INTO keyed DEFAULT VALUES")
        self.assertEqual(value(self.db, "SELECT lastval()"), 501)

    def test_a_scope_that_is_rolled_back_leaves_no_mark(self) -> None:
        self.db.execute("BEGIN; CALL spanclock.use_scope('cluster')")
        closed = value(self.db, "SELECT closed_ns FROM spanclock.marks")
        time.sleep(1.2)  # after which using the clock closes time
        latest(self.db)
        self.db.execute("SAVEPOINT s")  # which keeps the scope's lock, and so the closer out
        self.assertRaises(errors.InvalidTransactionState, snapshot, self.db, 0)
        self.assertEqual(value(self.other, "SELECT closed_ns FROM spanclock.marks"), closed)
        self.db.rollback()

    def test_a_prepared_transaction_holds_up_snapshots_through_a_crash(self) -> None:
        stamp = propose_entry(self.db, 1, SECOND // 4)
        self.db.execute("PREPARE TRANSACTION 'kept'")
        self.assertGreater(latest(self.db), stamp)
        propose_entry(self.db, 2)
        self.db.execute("PREPARE TRANSACTION 'dropped'")
        at_ns = latest(self.db)
        self.assert_held_up(at_ns)
        self.restart()
        self.db.execute("CALL spanclock.reopen_last_restart()")
        self.assert_held_up(at_ns)
        self.db.execute("COMMIT PREPARED 'kept'")
        self.assert_held_up(at_ns)
        self.db.execute("ROLLBACK PREPARED 'dropped'")
        self.assertEqual(snapshot(self.db, at_ns), [1])
        self.assertEqual(stamps(self.db), {1: stamp})

    def test_a_prepared_transaction_holds_up_no_earlier_snapshot(self) -> None:
        self.db.execute("INSERT INTO entries VALUES (1)")
        before = stamps(self.db)[1]
        propose_entry(self.db, 2)
        self.db.execute("PREPARE TRANSACTION 'forgotten'")
        self.restart()
        self.db.execute("CALL spanclock.reopen_last_restart()")
        self.db.execute("SET lock_timeout = '5s'")
        self.assertEqual(snapshot(self.db, before), [1])
        self.assert_held_up(latest(self.db))
        self.db.execute("ROLLBACK PREPARED 'forgotten'")

    def test_a_role_that_may_write_nothing_holds_up_no_snapshot(self) -> None:
        self.db.execute("CREATE USER guest; SET lock_timeout = '5s'")
        guest = self.connect(user="guest")
        guest.execute("BEGIN; CREATE TEMPORARY TABLE own AS SELECT spanclock.txn()")
        guest.execute("CALL spanclock.propose()")
        self.assertEqual(snapshot(self.db, latest(self.db)), [])

    def test_two_phase_commit_needs_an_agreed_stamp(self) -> None:
        for steps in "", "CALL spanclock.propose();":
            self.assertRaisesRegex(
                errors.InvalidTransactionState, "agreed stamp", self.db.execute,
                f"BEGIN; INSERT INTO entries VALUES (1); {steps} PREPARE TRANSACTION 'split'")
        self.db.execute("BEGIN; CREATE TABLE notes (); PREPARE TRANSACTION 'unstamped'")
        self.db.execute("COMMIT PREPARED 'unstamped'")
        self.assertEqual(stamps(self.db), {})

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
        propose_entry(part := self.connect(), 3)
        commit = self.commit_slowly(1, 9 * SECOND)
        overwrite(bytes(len(good)))
        self.assertRaisesRegex(errors.SystemError, "Spanclock gives no time", commit.result)
        self.assertRaisesRegex(errors.SystemError, "no time", part.execute,
                               "PREPARE TRANSACTION 'refused'")
        for statement in "INSERT INTO entries VALUES (2)", "CALL spanclock.read_at(0)":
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
        self.psql("restored", self.dump())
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

    def test_every_session_follows_a_change_of_scope_and_its_rollback(self) -> None:
        self.use_page(self.cluster.pages[1])  # where the first site's scope is refused
        self.assertRaises(errors.ObjectNotInPrerequisiteState, latest, self.other)
        with self.db.transaction(force_rollback=True):
            self.db.execute("CALL spanclock.use_scope('cluster')")
            latest(self.db)
        self.assertRaises(errors.ObjectNotInPrerequisiteState, latest, self.db)
        self.db.execute("CALL spanclock.use_scope('cluster')")
        self.other.execute("INSERT INTO entries VALUES (1)")
        self.db.execute("CALL spanclock.discard_snapshots(); DROP TABLE entries")
        self.db.execute("DROP EXTENSION spanclock")
        self.create_ledger(self.db)
        self.other.execute("INSERT INTO entries VALUES (2)")
        self.assertEqual(snapshot(self.other, latest(self.other)), [2])

    def test_another_site_is_refused(self) -> None:
        self.use_page(self.cluster.pages[1])
        self.assertRaisesRegex(errors.ObjectNotInPrerequisiteState, "timescale", self.db.execute,
                               "INSERT INTO entries VALUES (1)")

    def test_another_cluster_is_refused_until_it_is_chosen(self) -> None:
        self.db.execute("CALL spanclock.use_scope('cluster')")
        self.db.execute("INSERT INTO entries VALUES (1)")
        ahead = latest(self.db) + 3 * SECOND  # as if the old cluster's time had been ahead
        self.db.execute(f"""BEGIN; ALTER EVENT TRIGGER spanclock_ddl_end DISABLE;
            ALTER TABLE spanclock.commits DISABLE TRIGGER spanclock_restore;
            INSERT INTO spanclock.commits VALUES (0, {ahead});
            ALTER TABLE spanclock.commits ENABLE ALWAYS TRIGGER spanclock_restore;
            ALTER EVENT TRIGGER spanclock_ddl_end ENABLE ALWAYS; COMMIT""")
        self.use_page(Cluster(self.cleanup, Path(os.environ["BUILD"])).pages[0])
        for statement in "INSERT INTO entries VALUES (2)", "CALL spanclock.read_at()":
            self.assertRaisesRegex(errors.ObjectNotInPrerequisiteState, "timescale",
                                   self.db.execute, statement)
        self.db.execute("CALL spanclock.use_scope('cluster')")
        self.other.execute("INSERT INTO entries VALUES (3)")
        self.assertGreater(stamps(self.db)[3], ahead)

    def test_a_snapshot_is_remembered_for_the_next_cluster(self) -> None:
        self.db.execute("CALL spanclock.use_scope('cluster')")
        with self.db.transaction(force_rollback=True):
            self.db.execute("SET TRANSACTION READ ONLY")
            at_ns = value(self.db, "CALL spanclock.read_at()")
        self.restart()
        self.assertGreaterEqual(value(self.db, "SELECT closed_ns FROM spanclock.marks"), at_ns)
        ahead = latest(self.db) + 3 * SECOND  # as if the old cluster's time had been ahead
        self.db.execute("UPDATE spanclock.marks SET closed_ns = %s", [ahead])
        self.db.execute("VACUUM FULL spanclock.marks")
        self.use_page(Cluster(self.cleanup, Path(os.environ["BUILD"])).pages[0])
        self.db.execute("CALL spanclock.use_scope('cluster')")
        self.other.execute("INSERT INTO entries VALUES (1)")
        self.assertGreater(stamps(self.db)[1], ahead)

    def test_a_snapshot_outlasts_a_change_of_scope_that_is_rolled_back(self) -> None:
        ahead = latest(self.db) + SECOND  # as if it was given in a scope whose time is ahead
        self.db.execute("UPDATE spanclock.marks SET closed_ns = %s", [ahead])
        self.db.execute("VACUUM FULL spanclock.marks")
        self.db.execute("INSERT INTO entries VALUES (1)")
        self.assertEqual(snapshot(self.db, ahead), [])


if __name__ == "__main__":
    unittest.main()
