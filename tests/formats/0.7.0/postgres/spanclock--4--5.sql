\echo Use "ALTER EXTENSION spanclock UPDATE" to load this file. \quit

-- This fails at once in a session that has kept an older library, which adds no gap for a restart.
CREATE OR REPLACE PROCEDURE spanclock.read_at(INOUT at_ns bigint DEFAULT NULL)
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_read_at_5';

-- Versions 1 to 3 could lose commits and gaps and leave no trace. So a past stays open only if all
-- of it was made here, under version 4. Otherwise it gets a gap, which gaps.h knows by its start,
-- and which the next use of the clock ends.
DO $$
DECLARE
  base bigint := (SELECT txn_base FROM spanclock.origin ORDER BY ctid LIMIT 1);
  has_past boolean := EXISTS (TABLE spanclock.timescale) OR EXISTS (TABLE spanclock.commits)
    OR (SELECT closed_ns FROM spanclock.marks ORDER BY ctid LIMIT 1) <> -1;
  -- One transaction made a table of version 1 and a table of version 4.
  began_at_4 boolean := (
    SELECT count(*) = 2 AND count(DISTINCT xmin::text) = 1 FROM pg_depend
    WHERE classid = 'pg_class'::regclass AND deptype = 'e'
      AND objid IN ('spanclock.commits'::regclass, 'spanclock.instance'::regclass));
  -- A database's own numbers are above its base. A restore or a subscription raises the base over
  -- those that it brings, and only an older version's numbers leave it below 2^40.
  has_only_own_stamps boolean := base >= (1::bigint << 40)
    AND NOT EXISTS (SELECT FROM spanclock.commits WHERE txn <= base)
    AND NOT EXISTS (TABLE spanclock.manifest);
BEGIN
  IF NOT has_past OR (began_at_4 AND has_only_own_stamps) THEN RETURN; END IF;
  INSERT INTO spanclock.gaps SELECT -3, 9223372036854775807, 'promotion'
    WHERE NOT EXISTS (SELECT FROM spanclock.gaps WHERE after_ns = -3);
  RAISE WARNING 'this database now refuses past times, because they may come from versions 1 to 3'
    USING HINT = 'If no commit or gap is missing, CALL spanclock.reopen_old_past().';
END $$;

-- In both procedures, using the clock writes the gap if nothing has yet.
CREATE PROCEDURE spanclock.reopen_old_past()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM spanclock.now();
  DELETE FROM spanclock.gaps WHERE cause = 'promotion' AND after_ns = -3;
  IF NOT FOUND THEN
    RAISE 'no gap covers a past from versions 1 to 3'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END $$;

CREATE FUNCTION spanclock.downtime_end() RETURNS bigint
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_downtime_end';

CREATE PROCEDURE spanclock.reopen_last_restart()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  end_ns bigint;
BEGIN
  PERFORM spanclock.now();
  IF spanclock.is_on_new_timeline() THEN
    RAISE 'spanclock.reopen_last_restart can''t follow spanclock.use_scope in the same transaction'
      USING ERRCODE = 'invalid_transaction_state';
  END IF;
  end_ns := spanclock.downtime_end();
  DELETE FROM spanclock.gaps WHERE ctid = (
    SELECT ctid FROM spanclock.gaps WHERE cause = 'promotion' AND before_ns = end_ns
    ORDER BY after_ns DESC LIMIT 1);
  IF NOT FOUND THEN
    RAISE 'no gap belongs to this start of the server alone'
      USING ERRCODE = 'object_not_in_prerequisite_state',
            HINT = 'It was reopened already, or the database was promoted or copied.';
  END IF;
END $$;

-- A new subscriber asks this: see publisher.h.
CREATE FUNCTION spanclock.owes_gap() RETURNS boolean
LANGUAGE c AS 'MODULE_PATHNAME', 'sql_owes_gap';
GRANT EXECUTE ON FUNCTION spanclock.owes_gap TO PUBLIC;  -- whatever the defaults are

-- As in version 4, with one more entry, which says that the dump needs no new gap over its past.
SELECT pg_extension_config_dump('spanclock.gaps', $$WHERE false UNION ALL (
  WITH dump AS MATERIALIZED (SELECT spanclock.dump_is_whole_to() AS whole_ns)
  SELECT whole_ns, 9223372036854775807, 'promotion' FROM dump UNION ALL
  SELECT after_ns, before_ns, cause FROM spanclock.gaps UNION ALL
  SELECT * FROM spanclock.manifest_of_dump() UNION ALL
  SELECT 5, 0, 'dump,version' UNION ALL
  SELECT whole_ns, (SELECT system FROM spanclock.origin ORDER BY ctid LIMIT 1) # oid::bigint,
    'dump,end' FROM dump, pg_database WHERE datname = current_database())$$);
