\echo Use "ALTER EXTENSION spanclock UPDATE" to load this file. \quit

-- That of 0.3.0 ran as a superuser, for any role. Replacing it also disarms the triggers that others
-- have made with it, as REVOKE would not.
CREATE OR REPLACE FUNCTION spanclock.keep_used_stamps() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_keep_used_stamps';
DROP PROCEDURE IF EXISTS spanclock.guard_changed_tables, spanclock.guard, spanclock.keep_triggers_on;

-- Checks each ledger, and gives it the triggers that it lacks.
CREATE FUNCTION spanclock.guard_all() RETURNS void LANGUAGE c AS 'MODULE_PATHNAME', 'sql_guard_all';
SELECT spanclock.guard_all();
DROP FUNCTION spanclock.guard_all;

-- This waits for the transactions that have a number. The locks come in the order in which a commit
-- takes them, and none waits for a reader, who may go on to write.
ALTER SEQUENCE spanclock.txn_numbers CACHE 100;

-- A subscription's worker that queued behind this could never end what it has prepared, and
-- PostgreSQL would see no deadlock. So on a subscriber to the stamps, each try gives way. The
-- tries grow longer while nothing is prepared.
DO $$
DECLARE
  allowed interval := current_setting('lock_timeout');
  give_up timestamptz := clock_timestamp() + nullif(allowed, '0');
  patience_ms int := 100;
  gives_way boolean := EXISTS (SELECT FROM pg_subscription_rel
                               WHERE srrelid = 'spanclock.commits'::regclass);
BEGIN
  IF gives_way THEN
    -- Autovacuum yields only to a longer wait. This one holds up no worker.
    LOCK TABLE spanclock.timescale, spanclock.commits IN SHARE UPDATE EXCLUSIVE MODE;
  END IF;
  LOOP
    IF gives_way THEN
      PERFORM set_config('lock_timeout', greatest(1, least(patience_ms,
        extract(epoch FROM give_up - clock_timestamp()) * 1000))::int::text, true);
    END IF;
    BEGIN
      LOCK TABLE spanclock.timescale, spanclock.commits IN SHARE ROW EXCLUSIVE MODE;
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      IF NOT gives_way OR clock_timestamp() >= give_up THEN RAISE; END IF;
      patience_ms := CASE WHEN EXISTS (
        SELECT FROM pg_prepared_xacts WHERE database = current_database())
        THEN 100 ELSE patience_ms * 2 END;
      PERFORM pg_sleep(0.1);
    END;
  END LOOP;
  PERFORM set_config('lock_timeout', (extract(epoch FROM allowed) * 1000)::int::text, true);
END $$;

-- These C names are new, so a session that kept an older library can't take a number.
CREATE OR REPLACE FUNCTION spanclock.txn() RETURNS bigint
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_txn_3';

CREATE OR REPLACE PROCEDURE spanclock.propose(INOUT stamp_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_propose_3';

-- One row, which marks.c describes and overwrites in place. Each session that is waiting for the
-- sequence with an older library will still take 100 numbers from it. The sequence itself stays,
-- because older dumps set it.
CREATE TABLE spanclock.origin (
  txn_base bigint NOT NULL, promoted_ns bigint NOT NULL, system bigint NOT NULL,
  subscribed bigint NOT NULL, scope_copier bigint NOT NULL, earlier_scope_copier bigint NOT NULL);
INSERT INTO spanclock.origin
  SELECT greatest(last_value, (SELECT max(txn) FROM spanclock.commits))
         + 100 * (current_setting('max_connections')::int
                  + current_setting('max_worker_processes')::int),
         0,
         -- A timeline above the present one is another server's, from before a pg_upgrade.
         CASE WHEN timeline
                   > ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::bigint
              THEN 0 ELSE system_identifier END,
         -- If a subscription has lost its list of tables, a number from elsewhere tells.
         (EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = 'spanclock.commits'::regclass)
          OR EXISTS (SELECT FROM pg_subscription own, pg_database here
                     WHERE subdbid = here.oid AND datname = current_database()
                       AND own.oid NOT IN (SELECT srsubid FROM pg_subscription_rel)
                       AND (SELECT max(txn) FROM spanclock.commits) >= last_value + is_called::int)
         )::int,
         -- A subscriber that had chosen a scope got its publisher's as a second row.
         (SELECT CASE count(*) WHEN 1 THEN max(own.xmin::text::bigint) ELSE 0 END
          FROM spanclock.timescale own WHERE EXISTS (
            SELECT FROM pg_subscription_rel WHERE srrelid = 'spanclock.timescale'::regclass)),
         0
  FROM spanclock.txn_numbers, spanclock.marks, pg_control_system()
  ORDER BY marks.ctid LIMIT 1;  -- a subscriber may have its publisher's marks too
GRANT SELECT ON spanclock.origin TO PUBLIC;

-- pg_restore --clean could add a second row. The first is the one that has been in use.
DELETE FROM spanclock.timescale WHERE ctid > (SELECT min(ctid) FROM spanclock.timescale);
CREATE UNIQUE INDEX one_timescale ON spanclock.timescale ((true));

-- A subscriber that has chosen a scope keeps it, though its publisher's is published too. One that
-- hasn't follows its publisher's.
CREATE FUNCTION spanclock.keep_own_timescale() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_keep_own_timescale';
CREATE TRIGGER spanclock_subscribe BEFORE INSERT OR DELETE ON spanclock.timescale FOR EACH ROW
  EXECUTE FUNCTION spanclock.keep_own_timescale();
ALTER TABLE spanclock.timescale ENABLE ALWAYS TRIGGER spanclock_subscribe;

-- A commit adds its own stamp without a statement, so this doesn't fire for it.
CREATE FUNCTION spanclock.refuse_other_stamps() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_refuse_other_stamps';
CREATE TRIGGER spanclock_restore BEFORE INSERT ON spanclock.commits
  EXECUTE FUNCTION spanclock.refuse_other_stamps();
ALTER TABLE spanclock.commits ENABLE ALWAYS TRIGGER spanclock_restore;

-- A logical subscriber's worker fires only the triggers on rows.
CREATE FUNCTION spanclock.note_published_stamp() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_note_published_stamp';
CREATE TRIGGER spanclock_subscribe BEFORE INSERT ON spanclock.commits FOR EACH ROW
  EXECUTE FUNCTION spanclock.note_published_stamp();
ALTER TABLE spanclock.commits ENABLE ALWAYS TRIGGER spanclock_subscribe;

CREATE FUNCTION spanclock.number_for_rows(ledger regclass) RETURNS bigint STRICT
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_number_for_rows';
GRANT EXECUTE ON FUNCTION spanclock.number_for_rows TO PUBLIC;  -- whatever the defaults are

-- Rows that the table has already are stamped with this transaction. They get its number as a
-- constant, because a rewrite would hide them from a dump that has begun. guard.c does the rest.
CREATE OR REPLACE PROCEDURE spanclock.make_ledger(ledger regclass)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format($sql$
    ALTER TABLE %1$s ADD COLUMN txn bigint NOT NULL DEFAULT %2$s;
    ALTER TABLE %1$s ALTER COLUMN txn SET DEFAULT spanclock.txn();
    CREATE TRIGGER spanclock_change BEFORE UPDATE OR DELETE ON %1$s FOR EACH ROW
      EXECUTE FUNCTION spanclock.refuse_change();
  $sql$, ledger, spanclock.number_for_rows(ledger));
END $$;

CREATE FUNCTION spanclock.hold_snapshots() RETURNS void
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_hold_snapshots';
REVOKE ALL ON FUNCTION spanclock.hold_snapshots FROM PUBLIC;

-- guard.c lets a transaction that has added this gap remove and rewrite rows. The lock keeps
-- read_at from giving a snapshot above the gap until that is done.
CREATE OR REPLACE PROCEDURE spanclock.discard_snapshots()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  now_ns bigint;
BEGIN
  LOCK TABLE spanclock.gaps;
  PERFORM spanclock.hold_snapshots();
  BEGIN
    now_ns := (spanclock.now()).latest_ns;
    PERFORM spanclock.wait_past(now_ns);
  EXCEPTION WHEN object_not_in_prerequisite_state OR system_error THEN
    now_ns := 9223372036854775807;  -- a ledger can outlive its cluster; marks.c ends the gap
  END;
  DELETE FROM spanclock.gaps WHERE before_ns <= now_ns;
  INSERT INTO spanclock.gaps VALUES (-9223372036854775808, now_ns, 'discard_snapshots');
END $$;

-- A dump also gets a gap for the commits that it may lack: see dump.c. The table is read last:
-- if the clock's first use adds a gap meanwhile, the function no longer covers that, but the row
-- shows to every snapshot.
CREATE FUNCTION spanclock.dump_is_whole_to() RETURNS bigint
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_dump_is_whole_to';
GRANT EXECUTE ON FUNCTION spanclock.dump_is_whole_to TO PUBLIC;  -- whatever the defaults are
SELECT pg_extension_config_dump('spanclock.gaps', $$WHERE false UNION ALL
  SELECT whole_ns, 9223372036854775807, 'promotion' FROM spanclock.dump_is_whole_to() whole_ns
  WHERE whole_ns IS NOT NULL UNION ALL
  SELECT after_ns, before_ns, cause FROM spanclock.gaps$$);

CREATE FUNCTION spanclock.is_on_new_timeline() RETURNS boolean
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_is_on_new_timeline';

-- Using the clock writes the gap, if nothing has yet, and if the scope has been committed.
CREATE PROCEDURE spanclock.reopen_last_promotion()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM spanclock.now();
  IF spanclock.is_on_new_timeline() THEN
    RAISE 'spanclock.reopen_last_promotion can''t follow spanclock.use_scope in the same transaction'
      USING ERRCODE = 'invalid_transaction_state';
  END IF;
  DELETE FROM spanclock.gaps USING spanclock.origin
    WHERE cause = 'promotion' AND before_ns = promoted_ns
      AND origin.ctid = '(0,1)';  -- a subscriber may have its publisher's row too
  IF NOT FOUND THEN
    RAISE 'no gap belongs to the last promotion alone'
      USING ERRCODE = 'object_not_in_prerequisite_state',
            HINT = 'Delete a row of spanclock.gaps only if all its promotions were synchronous.';
  END IF;
END $$;
