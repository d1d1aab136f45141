\echo Use "ALTER EXTENSION spanclock UPDATE" to load this file. \quit

-- A session keeps the library that it first loaded. The C names below are new, so one that still
-- has version 1's can't go on by the old rules. The locks wait for those that have begun to.
ALTER SEQUENCE spanclock.txn_numbers CACHE 100;
LOCK TABLE spanclock.timescale;

CREATE OR REPLACE FUNCTION spanclock.txn() RETURNS bigint
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_txn_2';

CREATE OR REPLACE PROCEDURE spanclock.read_at(INOUT at_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_read_at_2';

CREATE OR REPLACE PROCEDURE spanclock.propose(INOUT stamp_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_propose_2';

-- One row, which marks.c overwrites in place. marks.h describes it.
CREATE TABLE spanclock.marks (
  closed_ns bigint NOT NULL, timeline bigint NOT NULL, horizon_ns bigint NOT NULL);
INSERT INTO spanclock.marks
  VALUES (CASE WHEN EXISTS (TABLE spanclock.timescale) THEN 0 ELSE -1 END,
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

-- Only triggers that are enabled ALWAYS fire whatever session_replication_role says.
CREATE PROCEDURE spanclock.keep_triggers_on(tables oid[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  weak record;
BEGIN
  FOR weak IN SELECT tgrelid::regclass, tgname, tgenabled
      FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE tgrelid = ANY (tables)
      AND pronamespace = 'spanclock'::regnamespace AND tgenabled <> 'A' LOOP
    IF weak.tgenabled <> 'O' THEN
      RAISE '% needs its trigger %', weak.tgrelid, weak.tgname
        USING ERRCODE = 'integrity_constraint_violation';
    END IF;
    EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER %I', weak.tgrelid, weak.tgname);
  END LOOP;
END $$;

-- Checks a table that belongs to a ledger, with its partitions, and gives them the triggers that
-- they lack. With `anew`, it trusts none that they have.
CREATE PROCEDURE spanclock.guard(top regclass, anew boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  parts oid[] := top::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(top) WHERE level > 0);
  member pg_class;
BEGIN
  CALL spanclock.keep_triggers_on(parts);
  FOR member IN SELECT * FROM pg_class WHERE oid = ANY (parts) LOOP
    IF member.relpersistence <> 'p' OR member.relkind NOT IN ('r', 'p') THEN
      RAISE '% is unlogged, temporary or foreign, so its past snapshots could change',
        member.oid::regclass USING ERRCODE = 'wrong_object_type';
    END IF;
    IF member.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = member.oid) THEN
      RAISE 'no table may inherit from the ledger %, because its rows could be changed',
        member.oid::regclass USING ERRCODE = 'wrong_object_type', HINT = 'Use PARTITION BY.';
    END IF;
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = member.oid AND attname = 'txn'
                   AND atttypid = 'bigint'::regtype) THEN
      RAISE 'the ledger % needs its column txn', member.oid::regclass
        USING ERRCODE = 'integrity_constraint_violation';
    END IF;
    -- Partitions inherit triggers on rows, but none on TRUNCATE.
    IF anew OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = member.oid
                           AND tgname = 'spanclock_truncate') THEN
      EXECUTE format('CREATE OR REPLACE TRIGGER spanclock_truncate BEFORE TRUNCATE ON %s
                        EXECUTE FUNCTION spanclock.refuse_change()', member.oid::regclass);
    END IF;
  END LOOP;
  -- An insert is checked afterwards, when no other trigger can change the row any more.
  IF anew AND top IN (TABLE spanclock.ledgers) THEN
    EXECUTE format($sql$
      CREATE OR REPLACE TRIGGER spanclock_insert AFTER INSERT ON %1$s FOR EACH ROW
        EXECUTE FUNCTION spanclock.refuse_change();
      CREATE OR REPLACE TRIGGER spanclock_change BEFORE UPDATE OR DELETE ON %1$s FOR EACH ROW
        EXECUTE FUNCTION spanclock.refuse_change();
    $sql$, top);
  END IF;
  CALL spanclock.keep_triggers_on(parts);
END $$;

-- guard.c calls this at the end of each command.
CREATE PROCEDURE spanclock.guard_changed_tables()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  changed record;
BEGIN
  FOR changed IN
    WITH commands AS (SELECT classid::regclass, objid FROM pg_event_trigger_ddl_commands())
    SELECT objid AS part, false AS anew FROM commands WHERE classid = 'pg_class'::regclass
    UNION SELECT inhparent, false FROM commands JOIN pg_inherits ON inhrelid = objid
      WHERE classid = 'pg_class'::regclass AND pg_partition_root(objid) IS NULL
    UNION SELECT tgrelid, true FROM commands JOIN pg_trigger ON oid = objid
      WHERE classid = 'pg_trigger'::regclass
  LOOP
    IF spanclock.is_in_ledger(changed.part) THEN
      CALL spanclock.guard(changed.part, changed.anew);
    ELSIF changed.part IN ('spanclock.commits'::regclass, 'spanclock.timescale'::regclass) THEN
      CALL spanclock.keep_triggers_on(ARRAY[changed.part]);
    END IF;
  END LOOP;
END $$;

-- Rows that the table has already are stamped with this transaction. guard does the rest.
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
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  ledger regclass;
  used boolean;
BEGIN
  FOR ledger IN TABLE spanclock.ledgers LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM %s JOIN deleted USING (txn))', ledger) INTO used;
    IF used THEN
      RAISE 'rows of the ledger % still have these stamps', ledger
        USING ERRCODE = 'integrity_constraint_violation';
    END IF;
  END LOOP;
  RETURN NULL;
END $$;

CREATE TRIGGER spanclock_delete AFTER DELETE ON spanclock.commits REFERENCING OLD TABLE AS deleted
  EXECUTE FUNCTION spanclock.keep_used_stamps();
CREATE TRIGGER spanclock_rewrite BEFORE UPDATE OR TRUNCATE ON spanclock.commits
  EXECUTE FUNCTION spanclock.refuse_change();
ALTER TABLE spanclock.commits
  ENABLE ALWAYS TRIGGER spanclock_delete, ENABLE ALWAYS TRIGGER spanclock_rewrite;

DO $$
DECLARE
  ledger regclass;
BEGIN
  FOR ledger IN TABLE spanclock.ledgers LOOP
    CALL spanclock.guard(ledger, true);
  END LOOP;
END $$;

CREATE FUNCTION spanclock.watch_ddl() RETURNS event_trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_watch_ddl';

CREATE EVENT TRIGGER spanclock_ddl_start ON ddl_command_start
  EXECUTE FUNCTION spanclock.watch_ddl();
CREATE EVENT TRIGGER spanclock_rewrite ON table_rewrite EXECUTE FUNCTION spanclock.watch_ddl();
CREATE EVENT TRIGGER spanclock_ddl_end ON ddl_command_end EXECUTE FUNCTION spanclock.watch_ddl();
ALTER EVENT TRIGGER spanclock_ddl_start ENABLE ALWAYS;
ALTER EVENT TRIGGER spanclock_rewrite ENABLE ALWAYS;
ALTER EVENT TRIGGER spanclock_ddl_end ENABLE ALWAYS;
