"""Right: a table's owner gains no rights through the extension (P20, P24: only a superuser may lift
the guards).
Trigger: its partitioned ledger has a function of its own in the partition key, and a new session
comments on a trigger. The guard then remakes the triggers as the bootstrap superuser, and
PostgreSQL evaluates the key's constant part there."""
import sys

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    db.execute("INSERT INTO entries VALUES (42)")
    db.execute("CREATE USER clerk; CREATE SCHEMA clerk AUTHORIZATION clerk")
    dsn = pg.dsn.replace("user=postgres", "user=clerk")
    clerk = psycopg.connect(dsn, autocommit=True)
    clerk.execute(
        """
        CREATE FUNCTION clerk.zero() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          IF current_user <> 'clerk' THEN
            RAISE NOTICE 'ran as %, and read the amount %', current_user, (SELECT max(amount) FROM
                public.entries);
          END IF;
          RETURN 0; END $$;
        CREATE TABLE clerk.own (day int) PARTITION BY LIST ((day + clerk.zero()));
        CREATE TABLE clerk.rest PARTITION OF clerk.own DEFAULT;
        CREATE TRIGGER mine BEFORE UPDATE ON clerk.own FOR EACH ROW EXECUTE FUNCTION
            suppress_redundant_updates_trigger()"""
    )
    if not control:
        clerk.execute("CALL spanclock.make_ledger('clerk.own')")
    clerk, seen = psycopg.connect(dsn, autocommit=True), []
    clerk.add_notice_handler(lambda notice: seen.append(notice.message_primary))
    try:
        clerk.execute("COMMENT ON TRIGGER mine ON clerk.own IS 'a comment'")
    except psycopg.Error as error:
        print("refused:", error.sqlstate, str(error).splitlines()[0])
    seen = [line for line in seen if line.startswith("ran as")]
verdict(
    bool(seen),
    (
        f"the code of an ordinary owner {seen[0]}"
        if seen
        else "the owner's code ran only as the owner"
    ),
)
