"""Right: each commit adds its stamp to spanclock.commits (P2). Or else the trigger is refused.
Trigger: a superuser puts an AFTER INSERT trigger on spanclock.commits, as tools for repacking,
auditing and replication do. In the control it is a BEFORE INSERT trigger."""

import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

WHEN = "BEFORE" if sys.argv[1:] == ["control"] else "AFTER"

with databases() as (world, server):
    db = server("a").ledger()
    db.execute("CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'")
    try:
        db.execute(
            f"CREATE TRIGGER log {WHEN} INSERT ON spanclock.commits FOR EACH ROW"
            " EXECUTE FUNCTION log()"
        )
    except psycopg.Error as error:
        print("the trigger was refused with", error.sqlstate)
    try:
        db.execute("INSERT INTO entries VALUES (10)")
    except psycopg.Error as error:
        verdict(True, f"a commit fails with {error.sqlstate}: {error.diag.message_primary}")
    rows = snapshot(db, present(db))
verdict(rows != [10], f"the ledger has {rows}")
