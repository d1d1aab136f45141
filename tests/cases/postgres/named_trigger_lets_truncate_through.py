"""Right: TRUNCATE of a ledger's partition is refused (P20).
Trigger: before its ordinary owner attaches the table, it has a trigger of another kind that is
called spanclock_truncate. The control calls that trigger something else."""

import sys

import pg
import psycopg
import world as toolkit

name = "other" if sys.argv[1:] == ["control"] else "spanclock_truncate"
with pg.databases() as (world, server):
    db = server("a").ledger("(amount int) PARTITION BY RANGE (amount)")
    db.execute("CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk")
    db.execute("ALTER TABLE entries OWNER TO clerk; SET ROLE clerk")
    db.execute("CREATE TABLE part (LIKE entries INCLUDING DEFAULTS)")
    db.execute(
        f"CREATE TRIGGER {name} BEFORE UPDATE ON part FOR EACH ROW "
        "EXECUTE FUNCTION suppress_redundant_updates_trigger()"
    )
    try:
        db.execute("ALTER TABLE entries ATTACH PARTITION part DEFAULT")
    except psycopg.Error as error:
        toolkit.verdict(False, f"the ATTACH was refused with {error.sqlstate}")
    db.execute("INSERT INTO entries VALUES (10)")
    at = pg.present(db)
    shown = pg.snapshot(db, at)
    try:
        db.execute("TRUNCATE entries")
    except psycopg.errors.IntegrityConstraintViolation:
        pass
    again = pg.snapshot(db, at)
toolkit.verdict(again != shown, f"one snapshot gave {shown}, and after TRUNCATE {again}")
