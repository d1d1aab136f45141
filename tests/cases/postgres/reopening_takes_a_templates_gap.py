"""Right: reopen_last_promotion reopens only what a synchronous standby's promotion closed, so a
copy of a template still refuses the times at which its original showed more (P5, P26).
Trigger: a database is copied with TEMPLATE before a migration, and later gives way to that copy.
Before the copy is used, the standby, which was synchronous all along, is promoted and reopened. In
the control the copy has read the clock once."""

import contextlib
import sys

import psycopg
from pg import REFUSAL, answer, databases, one, present
from pg_scenes import commit_and_show
from world import until, verdict

SYNCHRONOUS = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"


def books(server):
    return psycopg.connect(server.dsn, dbname="books", autocommit=True)


with databases() as (world, server):
    primary = server("a")
    standby, admin = server("b", copy_of=primary), primary.connect()
    admin.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
    admin.execute("SELECT pg_reload_conf()")
    until(lambda: one(admin, SYNCHRONOUS), 20, "no synchronous standby")
    admin.execute("CREATE DATABASE books")
    with books(primary) as db:
        db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int)")
        db.execute("CALL spanclock.use_scope('cluster'); CALL spanclock.make_ledger('entries')")
        commit_and_show(db, 10)
    admin.execute("CREATE DATABASE saved TEMPLATE books")
    with books(primary) as db:
        at, shown = commit_and_show(db, 20)
    admin.execute("DROP DATABASE books")
    admin.execute("ALTER DATABASE saved RENAME TO books")
    if "control" in sys.argv:
        with books(primary) as db:
            present(db)
    admin.execute("CREATE TABLE flushed ()")  # its commit waits for the standby
    primary.crash()
    standby.promote()
    db = books(standby)
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        db.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the snapshot was {shown}, and after reopening is {again}")
