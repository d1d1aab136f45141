"""Right: a ledger with rows can't be dropped without discard_snapshots, and can't be made to depend
on something temporary (P20, P22).
Trigger: an ordinary owner maps a temporary dictionary into the text search configuration that the
partition key uses, and disconnects. A later session that has run no DDL takes over the temporary
schema, and PostgreSQL empties it."""
import sys
import time

import psycopg
from pg import databases, one, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    pg = server("a", "autovacuum = off")
    admin = pg.connect()
    admin.execute(
        """CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster');
           CREATE USER clerk; CREATE SCHEMA AUTHORIZATION clerk; SET search_path = clerk"""
    )
    dsn = pg.dsn.replace("user=postgres", "user=clerk")
    db = psycopg.connect(dsn, autocommit=True)
    db.execute(
        """CREATE TEXT SEARCH CONFIGURATION words (COPY = simple);
           CREATE TABLE entries (amount int, memo text)
             PARTITION BY LIST (length(to_tsvector('words', memo)));
           CREATE TABLE rest PARTITION OF entries DEFAULT;
           CALL spanclock.make_ledger('entries'); INSERT INTO entries VALUES (10, 'rent')"""
    )
    before = snapshot(admin, at := present(admin))
    try:
        db.execute("CREATE TEXT SEARCH DICTIONARY pg_temp.brief (TEMPLATE = simple)")
        if not control:
            db.execute(
                "ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR url WITH pg_temp.brief"
            )
    except psycopg.Error as error:
        print("refused:", error.sqlstate)
    db.close()
    time.sleep(1)
    try:
        with psycopg.connect(dsn, autocommit=True) as later:
            later.execute("SET search_path = pg_temp; SELECT current_schema()")
    except psycopg.Error as error:
        print("the later session failed:", error.sqlstate)
    after = snapshot(admin, at) if one(admin, "SELECT to_regclass('entries')") else "no ledger"
verdict(after != before, f"one time gave {before}, and then {after}")
