\echo Use "ALTER EXTENSION spanclock UPDATE" to load this file. \quit

-- As Spanclock 0.3.0 shipped it, this script ran owners' code as a superuser. So it was changed: the
-- tables are the same, but the guards are in C. The next script takes a database made by either.

-- Every ledger gets new triggers, so writers must stop, and they take their locks in any order. Each
-- try therefore gives up before PostgreSQL would look for a deadlock, and the next begins with the
-- lock that it missed. If ten tries find no way in, the next ones wait for as long as it takes.
-- The worker of a subscriber to the stamps could then never end what it has prepared, so there they
-- only grow longer, and only while nothing is prepared.
DO $$
DECLARE
  allowed interval := current_setting('lock_timeout');
  brief interval := current_setting('deadlock_timeout')::interval / 2;
  patience interval := brief;
  give_up timestamptz := clock_timestamp() + nullif(allowed, '0');
  deadline timestamptz;
  tries int := 0;
  gives_way boolean := EXISTS (SELECT FROM pg_subscription_rel
                               WHERE srrelid = 'spanclock.commits'::regclass);
  step text;
  steps text[] := ARRAY(
    SELECT DISTINCT format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', tgrelid::regclass)
    FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid AND relpersistence <> 't'
    WHERE tgfoid = 'spanclock.refuse_change'::regproc AND tgtype & 1 = 1 AND tgparentid = 0
  ) || ARRAY['ALTER SEQUENCE spanclock.txn_numbers CACHE 100', 'LOCK TABLE spanclock.timescale',
             'LOCK TABLE spanclock.commits IN SHARE ROW EXCLUSIVE MODE'];
BEGIN
  -- Autovacuum yields only to a longer wait than a try's. These hold up no writer.
  FOREACH step IN ARRAY steps LOOP
    CONTINUE WHEN NOT gives_way OR step NOT LIKE 'LOCK %';
    EXECUTE regexp_replace(step, '( IN SHARE ROW EXCLUSIVE MODE)?$',
                           ' IN SHARE UPDATE EXCLUSIVE MODE');
  END LOOP;
  LOOP
    tries := tries + 1;
    deadline := least(give_up,
                      CASE WHEN tries <= 10 OR gives_way THEN clock_timestamp() + patience END);
    BEGIN
      FOREACH step IN ARRAY steps LOOP
        PERFORM set_config('lock_timeout', CASE WHEN deadline IS NULL THEN 0 ELSE
          greatest(1, extract(epoch FROM deadline - clock_timestamp()) * 1000) END::int::text, true);
        EXECUTE step;
      END LOOP;
      EXIT;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      IF deadline = give_up THEN RAISE; END IF;
      patience := CASE WHEN gives_way AND tries >= 10 AND NOT EXISTS (
        SELECT FROM pg_prepared_xacts WHERE database = current_database())
        THEN patience * 2 ELSE brief END;
      steps := step || array_remove(steps, step);
      PERFORM pg_sleep_for(brief / 10);
    END;
  END LOOP;
  PERFORM set_config('lock_timeout', (extract(epoch FROM allowed) * 1000)::int::text, true);
END $$;

-- A session keeps the library that it first loaded. The C names below are new, so one that still
-- has version 1's can't go on by the old rules.
CREATE OR REPLACE FUNCTION spanclock.txn() RETURNS bigint
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_txn_2';

CREATE OR REPLACE PROCEDURE spanclock.read_at(INOUT at_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_read_at_2';

CREATE OR REPLACE PROCEDURE spanclock.propose(INOUT stamp_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_propose_2';

-- One row, which marks.c overwrites in place. marks.h describes it.
CREATE TABLE spanclock.marks (
  closed_ns bigint NOT NULL, timeline bigint NOT NULL, horizon_ns bigint NOT NULL);
-- A ledger that subscribes together with the stamps gets rows only in a database that is not in use.
-- If a subscription has lost its list of tables, a number that this database never gave out tells.
INSERT INTO spanclock.marks
  VALUES (CASE WHEN EXISTS (TABLE spanclock.timescale) AND NOT EXISTS (
                 SELECT FROM pg_subscription_rel stamps, pg_subscription_rel fed, pg_trigger
                 WHERE stamps.srrelid = 'spanclock.commits'::regclass AND tgrelid = fed.srrelid
                   AND tgfoid = 'spanclock.refuse_change'::regproc) AND NOT EXISTS (
                 SELECT FROM pg_subscription own, pg_database here, spanclock.txn_numbers
                 WHERE subdbid = here.oid AND datname = current_database()
                   AND own.oid NOT IN (SELECT srsubid FROM pg_subscription_rel)
                   AND (SELECT max(txn) FROM spanclock.commits) >= last_value + is_called::int)
               THEN 0 ELSE -1 END,
          ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::bigint, 0);

-- read_at refuses the times between these two, because it might not repeat an earlier answer.
CREATE TABLE spanclock.gaps (
  after_ns bigint NOT NULL,
  before_ns bigint NOT NULL,
  cause text NOT NULL CHECK (cause IN ('promotion', 'discard_snapshots')));
SELECT pg_extension_config_dump('spanclock.gaps', '');
GRANT SELECT ON spanclock.marks, spanclock.gaps TO PUBLIC;

-- Sessions remember the timescale until this tells them otherwise.
CREATE FUNCTION spanclock.announce_change() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_announce_change';
CREATE TRIGGER spanclock_announce AFTER INSERT OR UPDATE OR DELETE ON spanclock.timescale
  FOR EACH ROW EXECUTE FUNCTION spanclock.announce_change();
ALTER TABLE spanclock.timescale ENABLE ALWAYS TRIGGER spanclock_announce;

-- Without these, a publication FOR ALL TABLES forbids deleting their rows.
ALTER TABLE spanclock.timescale REPLICA IDENTITY FULL;
ALTER TABLE spanclock.gaps REPLICA IDENTITY FULL;

-- Two scopes' times differ, so nothing is stamped in the new one until its time is past every stamp
-- and every snapshot of the old.
CREATE OR REPLACE PROCEDURE spanclock.use_scope(scope text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  highest bigint;
BEGIN
  IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
    RAISE 'spanclock.use_scope needs a READ COMMITTED transaction'
      USING ERRCODE = 'invalid_transaction_state';
  END IF;
  LOCK TABLE spanclock.timescale;
  highest := greatest((SELECT max(stamp_ns) FROM spanclock.commits),
                      (SELECT max(greatest(closed_ns, horizon_ns)) FROM spanclock.marks));
  BEGIN
    PERFORM spanclock.wait_past(max(horizon_ns)) FROM spanclock.marks;
    highest := greatest(highest, (spanclock.now()).latest_ns);
  EXCEPTION WHEN object_not_in_prerequisite_state THEN
    NULL;  -- there was no scope, or this host has left it
  END;
  DELETE FROM spanclock.timescale;
  INSERT INTO spanclock.timescale VALUES (scope, spanclock.timescale_of(scope));
  PERFORM spanclock.wait_past(highest);
END $$;

-- guard.c lets a transaction that has added this gap remove and rewrite rows. The lock keeps
-- read_at from giving a snapshot above the gap until that is done.
CREATE PROCEDURE spanclock.discard_snapshots()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  now_ns bigint;
BEGIN
  LOCK TABLE spanclock.gaps;
  BEGIN
    now_ns := (spanclock.now()).latest_ns;
    PERFORM spanclock.wait_past(now_ns);
  EXCEPTION WHEN object_not_in_prerequisite_state OR system_error THEN
    now_ns := max(closed_ns) + 1 FROM spanclock.marks;  -- a ledger can outlive its cluster
  END;
  DELETE FROM spanclock.gaps WHERE before_ns <= now_ns;
  INSERT INTO spanclock.gaps VALUES (-9223372036854775808, now_ns, 'discard_snapshots');
END $$;

-- A table is a ledger, or a partition of one, if its rows have a trigger that calls refuse_change.
-- Nothing else records that, so a dump needs nothing else.
CREATE FUNCTION spanclock.is_in_ledger(part regclass) RETURNS boolean STRICT
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_is_in_ledger';

CREATE VIEW spanclock.ledgers AS
  SELECT DISTINCT tgrelid::regclass AS ledger FROM pg_trigger
  WHERE tgfoid = 'spanclock.refuse_change'::regproc AND tgtype & 1 = 1 AND tgparentid = 0;

CREATE OR REPLACE FUNCTION spanclock.refuse_change() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_refuse_change';

-- Rows that the table has already are stamped with this transaction. guard.c does the rest.
CREATE OR REPLACE PROCEDURE spanclock.make_ledger(ledger regclass)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format($sql$
    ALTER TABLE %1$s ADD COLUMN txn bigint NOT NULL DEFAULT spanclock.txn();
    CREATE TRIGGER spanclock_change BEFORE UPDATE OR DELETE ON %1$s FOR EACH ROW
      EXECUTE FUNCTION spanclock.refuse_change();
  $sql$, ledger);
END $$;

CREATE FUNCTION spanclock.keep_used_stamps() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_keep_used_stamps';

CREATE TRIGGER spanclock_delete AFTER DELETE ON spanclock.commits REFERENCING OLD TABLE AS deleted
  EXECUTE FUNCTION spanclock.keep_used_stamps();
CREATE TRIGGER spanclock_rewrite BEFORE UPDATE OR TRUNCATE ON spanclock.commits
  EXECUTE FUNCTION spanclock.refuse_change();
ALTER TABLE spanclock.commits
  ENABLE ALWAYS TRIGGER spanclock_delete, ENABLE ALWAYS TRIGGER spanclock_rewrite;

CREATE FUNCTION spanclock.guard_all() RETURNS void LANGUAGE c AS 'MODULE_PATHNAME', 'sql_guard_all';
SELECT spanclock.guard_all();
DROP FUNCTION spanclock.guard_all;

CREATE FUNCTION spanclock.watch_ddl() RETURNS event_trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_watch_ddl';

CREATE EVENT TRIGGER spanclock_ddl_start ON ddl_command_start
  EXECUTE FUNCTION spanclock.watch_ddl();
CREATE EVENT TRIGGER spanclock_rewrite ON table_rewrite EXECUTE FUNCTION spanclock.watch_ddl();
CREATE EVENT TRIGGER spanclock_ddl_end ON ddl_command_end EXECUTE FUNCTION spanclock.watch_ddl();
ALTER EVENT TRIGGER spanclock_ddl_start ENABLE ALWAYS;
ALTER EVENT TRIGGER spanclock_rewrite ENABLE ALWAYS;
ALTER EVENT TRIGGER spanclock_ddl_end ENABLE ALWAYS;
