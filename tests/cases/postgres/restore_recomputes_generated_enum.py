"""Right: replacing a function that a generated column calls is refused, or else the restored
database refuses the past. It never gives another snapshot than the original did (P5, P20, P27).
Trigger: the column is an enum, and its PL/pgSQL function calls a helper, whose threshold is then
raised. The guard doesn't see the helper, and the manifest's checksum leaves out users' types.
In the control the column is text."""

import contextlib
import sys

import psycopg
from pg import databases, present
from pg_scenes import dump, restore
from world import verdict

TYPE = "text" if sys.argv[1:] == ["control"] else "size"
LIMIT = "CREATE OR REPLACE FUNCTION threshold() RETURNS int IMMUTABLE RETURN {}"
SCHEMA = f"""CREATE TYPE size AS ENUM ('small', 'large');
  CREATE FUNCTION size_of(int) RETURNS {TYPE} IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN RETURN CASE WHEN $1 > public.threshold() THEN 'large' ELSE 'small' END; END $$"""
ROWS = "SELECT amount, size FROM entries JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"


def sizes(db, at):
    db.execute("CALL spanclock.read_at(%s)", [at])
    return sorted(db.execute(ROWS, [at]))


with databases() as (world, server):
    old, new = server("a"), server("b")
    old.connect().execute(LIMIT.format(100) + ";" + SCHEMA)
    db = old.ledger(f"(amount int, size {TYPE} GENERATED ALWAYS AS (size_of(amount)) STORED)")
    db.execute("INSERT INTO entries VALUES (50), (500)")
    before = sizes(db, at := present(db))
    with contextlib.suppress(psycopg.errors.IntegrityConstraintViolation):
        db.execute(LIMIT.format(1000))
    restore(dump(old.dsn), new)
    try:
        after = sizes(new.connect(), at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the restored database refuses")
verdict(after != before, f"the original gave {before}, and the restored database {after}")
