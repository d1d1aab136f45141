\echo Use "ALTER EXTENSION spanclock UPDATE" to load this file. \quit

-- This fails at once in a session that has kept an older library.
CREATE OR REPLACE PROCEDURE spanclock.read_at(INOUT at_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_read_at_4';

-- A ledger that has lost its column txn would break every restore.
CREATE FUNCTION spanclock.guard_all() RETURNS void LANGUAGE c AS 'MODULE_PATHNAME', 'sql_guard_all';
SELECT spanclock.guard_all();
DROP FUNCTION spanclock.guard_all;

DO $$
DECLARE
  fed regclass;
BEGIN
  FOR fed IN
    SELECT DISTINCT srrelid FROM pg_subscription_rel JOIN pg_attribute ON attrelid = srrelid
      JOIN pg_type ON pg_type.oid = atttypid
    WHERE attname = 'txn' AND typcategory = 'N' AND NOT spanclock.is_in_ledger(srrelid)
      AND 'spanclock.commits'::regclass NOT IN (SELECT srrelid FROM pg_subscription_rel)
  LOOP
    RAISE WARNING 'read_at is refused while a subscription feeds %, which is no ledger', fed
      USING HINT = 'If its column txn holds no numbers from spanclock.txn(), rename that.';
  END LOOP;
END $$;

-- The new triggers must wait for the tables' writers, but for no reader. Commits, discards and a
-- subscription's workers lock the tables in different orders, and a worker must get by to end what
-- it has prepared. So each try gives way, at first before PostgreSQL would look for a deadlock.
-- After ten, they grow longer while nothing is prepared.
DO $$
DECLARE
  allowed interval := current_setting('lock_timeout');
  brief interval := least(current_setting('deadlock_timeout')::interval / 2, '100 ms');
  patience interval := brief;
  give_up timestamptz := clock_timestamp() + nullif(allowed, '0');
  deadline timestamptz;
  tries int := 0;
  own text;
BEGIN
  -- Autovacuum yields only to a longer wait than a try's. This holds up no commit.
  LOCK TABLE spanclock.gaps, spanclock.timescale, spanclock.commits IN SHARE UPDATE EXCLUSIVE MODE;
  LOOP
    deadline := least(give_up, clock_timestamp() + patience);
    BEGIN
      FOREACH own IN ARRAY '{timescale, commits, gaps, marks, origin}'::text[] LOOP
        PERFORM set_config('lock_timeout',
          greatest(1, extract(epoch FROM deadline - clock_timestamp()) * 1000)::int::text, true);
        EXECUTE format('LOCK TABLE spanclock.%I IN SHARE ROW EXCLUSIVE MODE', own);
      END LOOP;
      EXIT;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      IF deadline = give_up THEN RAISE; END IF;
      tries := CASE WHEN EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())
                    THEN 0 ELSE tries + 1 END;
      patience := CASE WHEN tries < 10 THEN brief ELSE patience * 2 END;
      PERFORM pg_sleep_for(brief);
    END;
  END LOOP;
  PERFORM set_config('lock_timeout', (extract(epoch FROM allowed) * 1000)::int::text, true);
END $$;

-- One row, which instance.c describes and overwrites in place. The files are judged before the
-- table exists.
CREATE FUNCTION spanclock.own_files() RETURNS bigint
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_own_files';
DO $$
DECLARE
  own bigint := spanclock.own_files();
BEGIN
  CREATE TABLE spanclock.instance (
    files bigint NOT NULL, highest_snapshot_ns bigint NOT NULL, used_after bigint NOT NULL,
    used_ns bigint NOT NULL, database bigint NOT NULL);
  INSERT INTO spanclock.instance
    SELECT own, closed_ns, CASE own WHEN 0 THEN 0 ELSE pg_current_wal_insert_lsn() - '0/0' END, 0,
      (SELECT oid FROM pg_database WHERE datname = current_database())
    FROM spanclock.marks ORDER BY ctid LIMIT 1;  -- a subscriber may have its publisher's marks too
END $$;
DROP FUNCTION spanclock.own_files;

-- What the dump held from which this database was restored: see manifest.h.
CREATE TABLE spanclock.manifest (
  value bigint NOT NULL, checksum bigint NOT NULL, names text NOT NULL,
  table_id oid NOT NULL, column_numbers int2vector NOT NULL);

-- The next script explains this gap, and has the call that reopens it. Spanclock 0.6.0 added one only
-- where it saw signs of a loss. The objects that this script makes are the same as they were then.
INSERT INTO spanclock.gaps SELECT -3, 9223372036854775807, 'promotion'
  WHERE EXISTS (TABLE spanclock.timescale) OR EXISTS (TABLE spanclock.commits)
    OR (SELECT closed_ns FROM spanclock.marks ORDER BY ctid LIMIT 1) <> -1;

-- Default privileges were not meant for these tables. They would let a role lock them, and restore.
-- A role that had the right may also have put a trigger on one, which could change every stamp.
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN
    SELECT DISTINCT own.oid::regclass AS own, grantee
    FROM pg_class own
      LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (own.tableoid, own.oid, 0),
      aclexplode(coalesce(initprivs, relacl))
    WHERE relnamespace = 'spanclock'::regnamespace AND relkind = 'r' AND grantee <> relowner
      AND relname IN ('timescale', 'commits', 'gaps', 'marks', 'origin', 'instance', 'manifest')
      AND privilege_type <> 'SELECT' AND (grantee = 0 OR grantee IN (SELECT oid FROM pg_roles))
  LOOP
    EXECUTE format('REVOKE ALL ON %s FROM %s CASCADE', item.own,
                   CASE item.grantee WHEN 0 THEN 'PUBLIC' ELSE item.grantee::regrole::text END);
    IF item.grantee = 0 THEN EXECUTE format('GRANT SELECT ON %s TO PUBLIC', item.own); END IF;
  END LOOP;
  FOR item IN
    SELECT tgname, tgrelid::regclass AS own FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
    WHERE tgrelid = ANY ('{spanclock.timescale, spanclock.commits, spanclock.gaps, spanclock.marks,
                           spanclock.origin}'::regclass[])
      AND NOT tgisinternal AND pronamespace <> 'spanclock'::regnamespace
  LOOP
    RAISE '% has the trigger %, which is not Spanclock''s', item.own, item.tgname
      USING ERRCODE = 'feature_not_supported', HINT = 'Drop it, and update again.';
  END LOOP;
END $$;
GRANT SELECT ON spanclock.instance, spanclock.manifest TO PUBLIC;

-- writes.c describes these.
CREATE FUNCTION spanclock.refuse_other_writers() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_refuse_other_writers';
CREATE FUNCTION spanclock.skip_published_change() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_skip_published_change';
CREATE FUNCTION spanclock.note_restored_gap() RETURNS trigger
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_note_restored_gap';

DO $$
DECLARE
  made record;
BEGIN
  FOR made IN SELECT name, unnest(tables::text[]) AS own, events, level, function FROM (VALUES
    ('spanclock_access', '{timescale, commits, gaps, marks, origin, instance, manifest}',
     'BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE', 'STATEMENT', 'refuse_other_writers'),
    ('spanclock_skip', '{marks, origin, instance, manifest}',
     'BEFORE INSERT OR UPDATE OR DELETE', 'ROW', 'skip_published_change'),
    ('spanclock_skip', '{commits}', 'BEFORE UPDATE OR DELETE', 'ROW', 'skip_published_change'),
    ('spanclock_skip', '{timescale}', 'BEFORE UPDATE', 'ROW', 'skip_published_change'),
    ('spanclock_restore', '{gaps}', 'BEFORE INSERT', 'ROW', 'note_restored_gap')
  ) triggers (name, tables, events, level, function) LOOP
    EXECUTE format('CREATE TRIGGER %1$I %3$s ON spanclock.%2$I FOR EACH %4$s
                      EXECUTE FUNCTION spanclock.%5$I();
                    ALTER TABLE spanclock.%2$I ENABLE ALWAYS TRIGGER %1$I',
                   made.name, made.own, made.events, made.level, made.function);
  END LOOP;
END $$;

-- guard.c lets a transaction that has added this gap remove and rewrite rows. The lock keeps
-- read_at from giving a snapshot above the gap until that is done. One that was given while the
-- clocks had jumped may still be ahead of them.
CREATE OR REPLACE PROCEDURE spanclock.discard_snapshots()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  end_ns bigint;
BEGIN
  LOCK TABLE spanclock.gaps IN EXCLUSIVE MODE;  -- which lets a subscription's worker read them
  LOCK TABLE spanclock.manifest;  -- for dumps on a standby, which only this mode reaches
  PERFORM spanclock.hold_snapshots();
  BEGIN
    end_ns := (spanclock.now()).latest_ns;
    PERFORM spanclock.wait_past(end_ns);
    end_ns := greatest(end_ns, (SELECT closed_ns + 1 FROM spanclock.marks ORDER BY ctid LIMIT 1));
  EXCEPTION WHEN object_not_in_prerequisite_state OR system_error THEN
    end_ns := 9223372036854775807;  -- a ledger can outlive its cluster; gaps.c ends the gap
  END;
  DELETE FROM spanclock.gaps WHERE before_ns <= end_ns;
  INSERT INTO spanclock.gaps VALUES (-9223372036854775808, end_ns, 'discard_snapshots');
END $$;

CREATE FUNCTION spanclock.tally(part oid, columns text, OUT count bigint, OUT checksum bigint)
STRICT STABLE LANGUAGE c AS 'MODULE_PATHNAME', 'sql_tally';

-- The entries of a dump's manifest, in the shape of gaps:
--   rows, checksum, 'dump,ledger,SCHEMA,TABLE,COLUMN...'   with its partitions; -1 if not counted
--   0, 0, 'dump,publication,spanclock,TABLE,PUBLICATION'
-- A restore computes generated columns anew, so the checksum covers them and the columns that they
-- read. It covers all columns if a trigger could change restored rows.
-- A publication with a row filter is left out, since it would come back without that.
CREATE FUNCTION spanclock.manifest_of_dump()
RETURNS TABLE (value bigint, checksum bigint, names text)
STABLE LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE parts (guard, part, root) AS (
    SELECT oid, tgrelid, tgrelid FROM pg_trigger
    WHERE tgfoid = 'spanclock.refuse_change'::regproc AND tgname = 'spanclock_change'
      AND tgparentid = 0
    UNION ALL SELECT oid, tgrelid, root FROM pg_trigger JOIN parts ON tgparentid = guard
  ), changeable (root, name) AS (
    SELECT root, used.attname
    FROM parts JOIN pg_attribute made ON made.attrelid = part AND made.attgenerated <> ''
      JOIN pg_attrdef formula ON (adrelid, adnum) = (part, made.attnum)
      JOIN pg_depend ON (classid, objid, refclassid, refobjid)
                        = (formula.tableoid, formula.oid, 'pg_class'::regclass, part)
      JOIN pg_attribute used ON (used.attrelid, used.attnum) = (part, refobjsubid)
    WHERE used.attnum > 0
    UNION SELECT root, attname
    FROM parts JOIN pg_trigger ON tgrelid = part JOIN pg_attribute ON attrelid = part
    WHERE tgtype & 7 = 7 AND attnum > 0 AND NOT attisdropped  -- BEFORE INSERT, FOR EACH ROW
  ), summed (root, columns) AS (
    SELECT root, string_agg(quote_ident(name), ',' ORDER BY name) FROM changeable GROUP BY root
  )
  SELECT CASE WHEN every(count IS NOT NULL) THEN sum(count)::bigint ELSE -1 END,
         coalesce(sum(tally.checksum) % 9223372036854775808, 0)::bigint,
         concat_ws(',', 'dump,ledger', quote_ident(nspname), quote_ident(relname), columns)
  FROM parts LEFT JOIN summed USING (root) JOIN pg_class ON pg_class.oid = root
    JOIN pg_namespace ON pg_namespace.oid = relnamespace,
    spanclock.tally(part, coalesce(columns, ''))
  GROUP BY nspname, relname, columns
  UNION ALL SELECT 0, 0, format('dump,publication,spanclock,%I,%I', relname, pubname)
  FROM pg_publication, pg_class own
  WHERE relnamespace = 'spanclock'::regnamespace AND relkind = 'r' AND pg_publication.oid IN (
    SELECT prpubid FROM pg_publication_rel WHERE prrelid = own.oid AND prqual IS NULL
    UNION ALL SELECT pnpubid FROM pg_publication_namespace WHERE pnnspid = relnamespace)
$$;
-- Whatever the defaults are.
GRANT EXECUTE ON FUNCTION spanclock.tally, spanclock.manifest_of_dump, spanclock.is_on_new_timeline
  TO PUBLIC;

-- The marker among the stamps comes first, since it says that a manifest is due. The one among the
-- gaps comes last, since it says that they and the manifest are all there.
SELECT pg_extension_config_dump('spanclock.commits', $$WHERE false UNION ALL
  SELECT -9223372036854775808, 0 UNION ALL SELECT txn, stamp_ns FROM spanclock.commits$$);

-- A dump also gets a gap for the commits that it may lack: see dump.c. The table is read later:
-- if the clock's first use adds a gap meanwhile, the function no longer covers it, but the row
-- shows to every snapshot. The last entry names this database, as publisher.h describes.
SELECT pg_extension_config_dump('spanclock.gaps', $$WHERE false UNION ALL (
  WITH dump AS MATERIALIZED (SELECT spanclock.dump_is_whole_to() AS whole_ns)
  SELECT whole_ns, 9223372036854775807, 'promotion' FROM dump UNION ALL
  SELECT after_ns, before_ns, cause FROM spanclock.gaps UNION ALL
  SELECT * FROM spanclock.manifest_of_dump() UNION ALL
  SELECT whole_ns, (SELECT system FROM spanclock.origin ORDER BY ctid LIMIT 1) # oid::bigint,
    'dump,end' FROM dump, pg_database WHERE datname = current_database())$$);
