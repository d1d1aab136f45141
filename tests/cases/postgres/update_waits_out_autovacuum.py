"""Right: the update waits only for writers, and on a subscriber for a moment when the worker has
nothing open or prepared (docs/postgres.md, Update). Autovacuum gives way to it, as to all DDL.
Trigger: autovacuum is at work on spanclock.commits of an idle subscriber of version 2. Its cost
delay stands for a large table. In the control autovacuum is off."""

import contextlib
import sys
import threading

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
VACUUMS = "SELECT count(*) FROM pg_stat_progress_vacuum WHERE relid = 'spanclock.commits'::regclass"
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
SLOW = "autovacuum_vacuum_cost_delay = 100ms", "autovacuum_vacuum_cost_limit = 1"

with databases() as (world, server):
    source = server("a")
    target = server("b", "wal_retrieve_retry_interval = 200ms", "autovacuum = off", *SLOW)
    old, new = source.ledger(), target.connect()
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps")
    new.execute("CREATE EXTENSION spanclock VERSION '2'")
    new.execute("CREATE TABLE entries (amount int, txn bigint)")
    new.execute("INSERT INTO spanclock.commits SELECT -n, 1 FROM generate_series(1, 200000) n")
    new.execute("CALL spanclock.use_scope('cluster')")
    new.execute("CREATE TABLE own (amount int); CALL spanclock.make_ledger('own')")
    new.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(new, READY), 20, "no first copy")
    if not control:
        new.execute("VACUUM ANALYZE pg_attribute, pg_class, pg_depend, pg_type, pg_proc")
        new.execute("ALTER SYSTEM SET autovacuum = on")
        new.execute("ALTER SYSTEM SET autovacuum_naptime = 1")
        new.execute("SELECT pg_reload_conf()")
        until(lambda: one(new, VACUUMS), 30, "no autovacuum")
    updater = target.connect()

    def update() -> None:
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            updater.execute("ALTER EXTENSION spanclock UPDATE")

    call = threading.Thread(target=update)
    call.start()
    call.join(5)
    new.execute("SET statement_timeout = '10s'")
    try:
        new.execute("INSERT INTO own VALUES (1)")
        blocked = False
    except psycopg.errors.QueryCanceled:
        blocked = True
    hangs = call.is_alive()
    updater.cancel()
    call.join()
verdict(hangs or blocked, f"the update hangs: {hangs}; the database's own writes hang: {blocked}")
