"""Right: if a generated column of a built-in type comes out differently in a restore, read_at
refuses the past. It never gives another snapshot than the original did (P5, P27).
Trigger: in a ledger of double entries, the column's function calls a helper, whose convention of
signs is then reversed. In the control the helper only gets other words, which is noticed."""

import contextlib
import sys

import psycopg
from pg import databases, present
from pg_scenes import dump, restore
from world import verdict

HELPER = """CREATE OR REPLACE FUNCTION word(plus bool) RETURNS text IMMUTABLE
  RETURN CASE WHEN plus THEN '{}' ELSE '{}' END"""
SIDE = "CREATE FUNCTION side(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.word($1>0)'"
ROWS = "SELECT amount, side FROM entries JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"
words = ("dr", "cr") if sys.argv[1:] == ["control"] else ("credit", "debit")


def sides(db, at):
    db.execute("CALL spanclock.read_at(%s)", [at])
    return sorted(db.execute(ROWS, [at]))


with databases() as (world, server):
    old, new = server("a"), server("b")
    old.connect().execute(HELPER.format("debit", "credit") + ";" + SIDE)
    db = old.ledger("(amount int, side text GENERATED ALWAYS AS (side(amount)) STORED)")
    db.execute("INSERT INTO entries VALUES (-50), (50)")
    before = sides(db, at := present(db))
    with contextlib.suppress(psycopg.errors.IntegrityConstraintViolation):
        db.execute(HELPER.format(*words))
    restore(dump(old.dsn), new)
    try:
        after = sides(new.connect(), at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the restored database refuses")
verdict(after != before, f"the original gave {before}, and the restored database {after}")
