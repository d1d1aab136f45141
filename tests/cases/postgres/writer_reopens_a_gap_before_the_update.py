"""Right: only a superuser can make read_at answer for a discarded time (P5, P24).
Trigger: the database is still at version 3 of the extension, under today's library. A role in
pg_write_all_data deletes the gap. In the control the extension is updated first."""

import contextlib
import sys

import psycopg
from pg import REFUSAL, answer, databases
from pg_scenes import commit_and_show
from world import verdict

with databases() as (world, server):
    db = (pg := server("a")).ledger("(amount int) PARTITION BY LIST (amount)", version=3)
    db.execute("CREATE TABLE part PARTITION OF entries DEFAULT")
    at, shown = commit_and_show(db, 10)
    db.execute("CALL spanclock.discard_snapshots(); DROP TABLE part")
    db.execute("CREATE USER app IN ROLE pg_write_all_data")
    if "control" in sys.argv:
        db.execute("ALTER EXTENSION spanclock UPDATE")
    with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
        psycopg.connect(pg.dsn, user="app", autocommit=True).execute("DELETE FROM spanclock.gaps")
    if "dropped" in sys.argv:
        db.execute("DROP USER app")
    again = answer(db, at)
verdict(again != REFUSAL, f"a snapshot of {shown} was discarded, and now gives {again}")
