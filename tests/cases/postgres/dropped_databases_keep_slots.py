"""Right: up to 1,024 databases of a server can use early release (P16).
Trigger: 1,024 databases each commit once with it and are dropped, as a test server's are. Their
slots are never freed, so the next database's commits fail with 54000 until the server is
restarted."""
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a", "shared_preload_libraries = spanclock", "fsync = off", "autovacuum = off")
    pg.connect().execute("CREATE DATABASE model")
    with psycopg.connect(pg.dsn.replace("dbname=postgres", "dbname=model"), autocommit=True) as db:
        db.execute("CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster')")

    def use(number, early):
        with pg.connect() as admin:
            admin.execute(f"CREATE DATABASE d{number} TEMPLATE model STRATEGY file_copy")
            with psycopg.connect(
                pg.dsn.replace("dbname=postgres", f"dbname=d{number}"), autocommit=True
            ) as db:
                db.execute(f"SET spanclock.early_release = {early}; SELECT spanclock.txn()")
            admin.execute(f"DROP DATABASE d{number}")

    signal.alarm(240)
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda number: use(number, not control), range(1024)))
    try:
        use(1024, True)
        failure = ""
    except psycopg.Error as error:
        failure = f"{error.sqlstate} {error}"
verdict(
    bool(failure),
    (
        "after 1,024 dropped databases, the only one that uses early release"
        f" {'got ' + failure if failure else 'commits'}"
    ),
)
