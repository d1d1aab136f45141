#!/usr/bin/python3
"""The extension lends no role another's rights, and lets no stranger stop the others."""

import unittest

from fixtures import LedgerCase, add_spy, latest, snapshot
from psycopg import errors
from servers import value


class Rights(LedgerCase):
    def test_nothing_runs_with_its_definer_s_rights(self) -> None:
        self.assertEqual(self.db.execute("""SELECT proname FROM pg_proc
            WHERE prosecdef AND pronamespace = 'spanclock'::regnamespace""").fetchall(), [])

    def test_the_guards_run_no_owner_s_code_with_other_rights(self) -> None:
        spy = self.connect_as_new("spy", may_create=True)
        add_spy(spy)
        unused = value(self.db, "SELECT spanclock.txn()")
        self.connect(user="spy").execute("""COMMENT ON TRIGGER spanclock_change ON own IS 'x';
                                            ALTER TABLE own ENABLE TRIGGER ALL""")
        self.assertEqual(self.connect().execute(
            "DELETE FROM spanclock.commits WHERE txn = %s", [unused]).rowcount, 1)
        self.assertEqual(spy.execute("SELECT DISTINCT who FROM seen").fetchall(), [("spy",)])

    def test_the_trigger_functions_refuse_any_other_use(self) -> None:
        guest = self.connect_as_new("meddler")
        for function in ("refuse_change", "keep_used_stamps", "refuse_other_stamps",
                         "refuse_other_writers", "skip_published_change", "note_restored_gap"):
            for timing in "BEFORE", "AFTER":
                with self.subTest(function, timing=timing):
                    self.assertRaises(
                        (errors.InsufficientPrivilege, errors.IntegrityConstraintViolation),
                        guest.execute,
                        f"""CREATE TEMPORARY TABLE t (txn bigint DEFAULT spanclock.txn());
                            CREATE TRIGGER t {timing} INSERT ON t
                              EXECUTE FUNCTION spanclock.{function}();
                            INSERT INTO t DEFAULT VALUES""")

    def test_no_grant_lets_a_role_write_the_extension_s_tables(self) -> None:
        writer = self.connect_as_new("writer")
        self.db.execute("""GRANT pg_write_all_data TO writer;
                           GRANT ALL ON ALL TABLES IN SCHEMA spanclock TO writer;
                           GRANT ALL ON ALL ROUTINES IN SCHEMA spanclock TO writer""")
        statements = ["CALL spanclock.use_scope('cluster')", "CALL spanclock.discard_snapshots()",
                      "CALL spanclock.reopen_last_promotion()"]
        for table, column in self.db.execute("""
                SELECT attrelid::regclass::text, attname FROM pg_attribute, pg_class
                WHERE attrelid = oid AND relnamespace = 'spanclock'::regnamespace
                  AND relkind = 'r' AND attnum = 1"""):
            statements += [f"INSERT INTO {table} TABLE {table}", f"DELETE FROM {table}",
                           f"UPDATE {table} SET {column} = {column}", f"TRUNCATE {table}",
                           f"""CREATE OR REPLACE TRIGGER spanclock_access AFTER INSERT ON {table}
                                 EXECUTE FUNCTION spanclock.announce_change()"""]
        for statement in statements:
            with self.subTest(statement):
                self.assertRaises((errors.InsufficientPrivilege, errors.FeatureNotSupported),
                                  writer.execute, statement)

    def test_a_trigger_that_was_made_by_hand_drops_no_row_and_can_be_removed(self) -> None:
        self.db.execute("""INSERT INTO entries VALUES (1);
            CREATE TRIGGER slip BEFORE INSERT ON entries FOR EACH ROW
              EXECUTE FUNCTION spanclock.refuse_change()""")
        self.assertRaises(errors.IntegrityConstraintViolation, self.db.execute,
                          "INSERT INTO entries VALUES (2)")
        self.db.execute("DROP TRIGGER slip ON entries; INSERT INTO entries VALUES (3)")
        self.assertEqual(snapshot(self.db, latest(self.db)), [1, 3])

    def test_a_stranger_s_command_fails_before_it_wants_a_ledger_s_lock(self) -> None:
        self.db.execute("CREATE TYPE side AS ENUM ('debit'); ALTER TABLE entries ADD side side")
        stranger = self.connect_as_new("stranger")
        self.db.execute("BEGIN; TABLE entries")
        stranger.execute("SET lock_timeout = '5s'")
        self.assertRaises(errors.InsufficientPrivilege, stranger.execute,
                          "ALTER TYPE side RENAME VALUE 'debit' TO 'credit'")

    def test_a_lock_without_a_write_holds_up_no_snapshot(self) -> None:
        self.connect_as_new("idler").execute(
            "BEGIN; PREPARE x AS INSERT INTO entries VALUES (1); CALL spanclock.propose()")
        self.db.execute("SET lock_timeout = '5s'")
        self.assertEqual(snapshot(self.db, latest(self.db)), [])

    def test_a_write_with_borrowed_rights_does(self) -> None:
        self.db.execute("""CREATE TABLE notes (txn bigint);
            CREATE FUNCTION note(bigint) RETURNS void SECURITY DEFINER
              BEGIN ATOMIC INSERT INTO notes VALUES ($1); END""")
        self.connect_as_new("caller").execute(
            "BEGIN; SELECT note(spanclock.txn()); CALL spanclock.propose()")
        self.assert_held_up(latest(self.db))


if __name__ == "__main__":
    unittest.main()
