"""Right: a ledger's owner gains no rights when a superuser deletes unused rows of
spanclock.commits, as P15 allows (P20, P24).
Trigger: its ledger has an index on a function of its own. The trigger keep_used_stamps is SECURITY
DEFINER, and plans a query on every ledger. Planning evaluates the index's constant part. Neither a
REVOKE nor a check of TG_RELID stops this."""
import sys

import psycopg
from pg import databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    db.execute(
        "INSERT INTO entries VALUES (42); CREATE USER clerk; CREATE SCHEMA AUTHORIZATION clerk"
    )
    clerk = psycopg.connect(pg.dsn.replace("user=postgres", "user=clerk"), autocommit=True)
    clerk.execute(
        """
        CREATE FUNCTION clerk.zero() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          IF current_user <> 'clerk' THEN
            RAISE NOTICE 'ran as %, and read the amount %', current_user, (SELECT max(amount) FROM
                public.entries);
          END IF;
          RETURN 0; END $$;
        CREATE TABLE clerk.own (day int); CREATE INDEX ON clerk.own ((day + clerk.zero()))"""
    )
    if not control:
        clerk.execute("CALL spanclock.make_ledger('clerk.own')")
    db, seen = pg.connect(), []
    db.add_notice_handler(lambda notice: seen.append(notice.message_primary))
    db.execute("DELETE FROM spanclock.commits WHERE txn = %s", [one(db, "SELECT spanclock.txn()")])
verdict(
    bool(seen),
    (
        f"the code of an ordinary owner {seen[0]}"
        if seen
        else "the owner's code did not run as the superuser"
    ),
)
