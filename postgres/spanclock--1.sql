\echo Use "CREATE EXTENSION spanclock" to load this file. \quit

-- Made here, so that it can't be one that another user owns.
CREATE SCHEMA spanclock;

-- The timescale of this database's stamps: one row, once use_scope has been called. The table's
-- lock is also how a snapshot read finds the commits that are under way: see snapshot.c.
CREATE TABLE spanclock.timescale (scope text NOT NULL, id text NOT NULL);
CREATE TABLE spanclock.commits (txn bigint PRIMARY KEY, stamp_ns bigint NOT NULL);
CREATE SEQUENCE spanclock.txn_numbers CACHE 100;

SELECT pg_extension_config_dump('spanclock.timescale', '');
SELECT pg_extension_config_dump('spanclock.commits', '');
SELECT pg_extension_config_dump('spanclock.txn_numbers', '');
GRANT USAGE ON SCHEMA spanclock TO PUBLIC;
GRANT SELECT ON spanclock.timescale, spanclock.commits, spanclock.txn_numbers TO PUBLIC;

CREATE FUNCTION spanclock.now(OUT earliest_ns bigint, OUT latest_ns bigint)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_now';

CREATE FUNCTION spanclock.wait_past(time_ns bigint) RETURNS void STRICT
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_wait_past';

CREATE FUNCTION spanclock.timescale_of(scope text) RETURNS text STRICT
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_timescale_of';

CREATE FUNCTION spanclock.txn() RETURNS bigint
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_txn';

-- These three are procedures so that no query can call them. A query's view of the database is
-- fixed before its functions run, and it may go on writing after them.
CREATE PROCEDURE spanclock.read_at(INOUT at_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_read_at';

CREATE PROCEDURE spanclock.propose(INOUT stamp_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_propose';

CREATE PROCEDURE spanclock.commit_at(stamp_ns bigint)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_commit_at';

-- Two scopes' times differ, so nothing is stamped in the new one until its time is past every stamp
-- and every snapshot of the old.
CREATE PROCEDURE spanclock.use_scope(scope text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  highest bigint;
BEGIN
  IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
    RAISE 'spanclock.use_scope needs a READ COMMITTED transaction'
      USING ERRCODE = 'invalid_transaction_state';
  END IF;
  LOCK TABLE spanclock.timescale;
  highest := max(stamp_ns) FROM spanclock.commits;
  BEGIN
    highest := greatest(highest, (spanclock.now()).latest_ns);
  EXCEPTION WHEN object_not_in_prerequisite_state THEN
    NULL;  -- there was no scope, or this host has left it
  END;
  DELETE FROM spanclock.timescale;
  INSERT INTO spanclock.timescale VALUES (scope, spanclock.timescale_of(scope));
  PERFORM spanclock.wait_past(highest);
END $$;

CREATE FUNCTION spanclock.refuse_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'this % would change past snapshots of the ledger %', TG_OP, TG_RELID::regclass
    USING ERRCODE = 'integrity_constraint_violation',
          HINT = 'Only add rows, and leave the column txn to its default.';
END $$;

-- Rows that the table has already are stamped with this transaction.
CREATE PROCEDURE spanclock.make_ledger(ledger regclass)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  part pg_class;
BEGIN
  -- Partitions inherit triggers on rows, but none on TRUNCATE. Other children inherit neither.
  FOR part IN SELECT * FROM pg_class
      WHERE oid = ledger OR oid IN (SELECT relid FROM pg_partition_tree(ledger)) LOOP
    IF part.relpersistence <> 'p' THEN
      RAISE '% is unlogged or temporary, so a crash would change its past snapshots',
        part.oid::regclass USING ERRCODE = 'wrong_object_type';
    END IF;
    IF part.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = part.oid) THEN
      RAISE 'other tables inherit from %, and their rows could be changed', part.oid::regclass
        USING ERRCODE = 'wrong_object_type', HINT = 'Use PARTITION BY instead.';
    END IF;
    EXECUTE format('CREATE TRIGGER spanclock_truncate BEFORE TRUNCATE ON %s
                      EXECUTE FUNCTION spanclock.refuse_change()', part.oid::regclass);
  END LOOP;
  EXECUTE format($sql$
    ALTER TABLE %1$s ADD COLUMN txn bigint NOT NULL DEFAULT spanclock.txn();
    CREATE TRIGGER spanclock_insert BEFORE INSERT ON %1$s
      FOR EACH ROW WHEN (NEW.txn <> spanclock.txn()) EXECUTE FUNCTION spanclock.refuse_change();
    CREATE TRIGGER spanclock_change BEFORE UPDATE OR DELETE ON %1$s
      FOR EACH ROW EXECUTE FUNCTION spanclock.refuse_change();
  $sql$, ledger);
END $$;
