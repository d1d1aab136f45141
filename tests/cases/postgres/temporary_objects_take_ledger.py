"""Right: a ledger with rows, or a column of it, is not dropped without discard_snapshots (P20,
P22).
Trigger: its ordinary owner makes it depend on something temporary, though no column has a temporary
type, and disconnects. PostgreSQL then drops it with no event trigger."""
import sys
import time

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]
CASES = {
    "table_of_type": (
        "CREATE TYPE pg_temp.shape AS (amount cents, txn bigint); ALTER TABLE entries OF"
        " pg_temp.shape"
    ),
    "domain_default": (
        "CREATE FUNCTION pg_temp.one() RETURNS int RETURN 1; ALTER DOMAIN cents SET DEFAULT"
        " pg_temp.one()"
    ),
}
with databases() as (world, server):
    pg, changed = server("a"), []
    pg.connect().execute("CREATE USER clerk")
    for case, statements in CASES.items():
        pg.connect().execute(f"CREATE DATABASE {case} OWNER clerk")
        dsn = pg.dsn.replace("dbname=postgres", f"dbname={case}")
        psycopg.connect(dsn, autocommit=True).execute(
            "CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster')"
        )
        dsn = dsn.replace("user=postgres", "user=clerk")
        db = psycopg.connect(dsn, autocommit=True)
        db.execute(
            "CREATE DOMAIN cents AS int; CREATE TABLE entries AS SELECT 10::cents AS amount; CALL"
            " spanclock.make_ledger('entries')"
        )
        before = snapshot(db, at := present(db))
        try:
            with psycopg.connect(dsn, autocommit=True) as brief:
                brief.execute("CREATE TEMP TABLE t ()" if control else statements)
        except psycopg.Error as error:
            print(case, "was refused:", error.sqlstate, str(error).splitlines()[0])
        time.sleep(0.5)
        try:
            after = snapshot(db, at)
        except psycopg.Error as error:
            after = str(error).splitlines()[0]
        if after != before:
            changed.append(f"{case} {before} -> {after}")
verdict(bool(changed), f"{len(changed)} of 2 changed a finished snapshot: " + "; ".join(changed))
