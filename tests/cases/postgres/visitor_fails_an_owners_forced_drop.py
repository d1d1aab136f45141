"""Right: the background worker keeps nobody from dropping a database (docs/postgres.md), so
its owner's `DROP DATABASE ... WITH (FORCE)` works.
Trigger: the command comes while the worker's visitor is connected, which it is once a second. The
visitor is a superuser's process, which the owner may not end.
This watches pg_stat_activity to meet a visit, in up to 15 tries.
`control`: the command comes 0.3 s after the visit."""

import sys
import time

import psycopg
from pg import databases, one
from world import verdict

VISITS = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'spanclock visitor'"
with databases() as (world, start):
    server = start("a", "fsync = off")
    admin = server.connect()
    admin.execute("CREATE ROLE owner LOGIN")
    owner, errors = psycopg.connect(server.dsn, user="owner", autocommit=True), []
    for _ in range(15):
        admin.execute("CREATE DATABASE scratch OWNER owner")
        with psycopg.connect(server.dsn, dbname="scratch", autocommit=True) as db:
            db.execute("CREATE EXTENSION spanclock")
            db.execute("CALL spanclock.use_scope('cluster')")
            db.execute("SELECT spanclock.now()")
        time.sleep(0.1)
        end = time.monotonic() + 3
        while time.monotonic() < end and not one(admin, VISITS):
            pass
        time.sleep(0.3 if sys.argv[1:] == ["control"] else 0)
        try:
            owner.execute("DROP DATABASE scratch WITH (FORCE)")
        except psycopg.errors.InsufficientPrivilege as error:
            errors.append(error.diag.message_primary)
            admin.execute("DROP DATABASE scratch")
verdict(errors, f"{len(errors)} of 15 forced drops failed: {set(errors)}")
