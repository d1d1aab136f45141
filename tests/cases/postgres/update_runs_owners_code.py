"""Right: a ledger's owner gains no rights through ALTER EXTENSION spanclock UPDATE (P28, P24).
Trigger: under version 1 it made a partitioned ledger with a function of its own in the key. The
update remakes that ledger's triggers as the superuser who runs it, and PostgreSQL evaluates the
key's constant part there."""
import sys

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.connect()
    db.execute(
        "CREATE EXTENSION spanclock VERSION '1'; CALL spanclock.use_scope('cluster'); CREATE USER"
        " clerk; CREATE SCHEMA AUTHORIZATION clerk"
    )
    clerk = psycopg.connect(pg.dsn.replace("user=postgres", "user=clerk"), autocommit=True)
    clerk.execute(
        """
        CREATE TABLE clerk.seen (who name);
        CREATE FUNCTION clerk.note() RETURNS void LANGUAGE sql AS
            'INSERT INTO clerk.seen VALUES (current_user)';
        CREATE FUNCTION clerk.zero() RETURNS int IMMUTABLE LANGUAGE plpgsql AS
            'BEGIN PERFORM clerk.note(); RETURN 0; END';
        CREATE TABLE clerk.own (day int) PARTITION BY LIST ((day + clerk.zero()));
        CREATE TABLE clerk.rest PARTITION OF clerk.own DEFAULT"""
    )
    if not control:
        clerk.execute("CALL spanclock.make_ledger('clerk.own')")
    pg.connect().execute("ALTER EXTENSION spanclock UPDATE")
    seen = [
        row[0] for row in db.execute("SELECT DISTINCT who FROM clerk.seen WHERE who <> 'clerk'")
    ]
verdict(
    bool(seen),
    (
        f"the update ran an ordinary owner's code as {seen[0]}"
        if seen
        else "the owner's code ran only as the owner"
    ),
)
