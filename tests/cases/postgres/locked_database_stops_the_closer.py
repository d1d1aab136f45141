"""Right: a restart's gap begins about a second before the server went down, also in an idle
database, and whatever happens in another database (docs/postgres.md, "Restarts").
Trigger: another database that has used the extension is locked against new connections, here by a
rename in an open transaction. A copy of it as a template, and a move to another tablespace, take
such a lock for as long as they run. In the control that transaction commits."""

import sys

import psycopg
from pg import databases, present
from pg_scenes import judge_idle_gap

with databases() as (world, start):
    server = start("a")
    db = server.ledger()
    db.execute("CREATE DATABASE other")
    with psycopg.connect(server.dsn, dbname="other", autocommit=True) as other:
        other.execute("CREATE EXTENSION spanclock")
        other.execute("CALL spanclock.use_scope('cluster')")
        present(other)
    admin = server.connect()
    admin.execute("BEGIN")
    admin.execute("ALTER DATABASE other RENAME TO renamed")
    if "control" in sys.argv:
        admin.execute("COMMIT")
    judge_idle_gap(world, server, db)
