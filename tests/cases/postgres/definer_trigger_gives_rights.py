"""Right: a role that may only connect gains no rights through the extension (P20, P24: the guards
and stamps are not its to touch).
Trigger: it puts spanclock.keep_used_stamps(), which is SECURITY DEFINER and open to PUBLIC, on a
temporary table of its own. That function reads the name `deleted`, which is then the role's own
temporary view, so the role's code runs as the superuser."""
import sys

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    db.execute("INSERT INTO entries VALUES (42)")
    db.execute("CREATE USER guest")
    guest = psycopg.connect(pg.dsn.replace("user=postgres", "user=guest"), autocommit=True)
    if one(guest, "SELECT has_table_privilege('entries', 'SELECT')"):
        until(lambda: False, 0, "the guest may read the ledger")
    seen = []
    guest.add_notice_handler(lambda notice: seen.append(notice.message_primary))
    guest.execute(
        """
        CREATE FUNCTION pg_temp.look() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
          RAISE NOTICE 'ran as %, and read the amount %', current_user, (SELECT max(amount) FROM
              public.entries);
          RETURN -1; END $$;
        CREATE TEMP VIEW deleted AS SELECT pg_temp.look() AS txn;
        CREATE TEMP TABLE mine (x int)"""
    )
    try:
        if control:
            guest.execute("TABLE deleted")
        else:
            guest.execute(
                "CREATE TRIGGER t AFTER DELETE ON mine EXECUTE FUNCTION"
                " spanclock.keep_used_stamps()"
            )
            guest.execute("DELETE FROM mine")
    except psycopg.Error as error:
        print("refused:", error.sqlstate, str(error).splitlines()[0])
verdict(
    bool(seen),
    (
        f"the code of a role with no grants {seen[0]}"
        if seen
        else "the guest could not read the ledger"
    ),
)
