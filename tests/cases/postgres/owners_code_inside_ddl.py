"""Right: whatever would add, change or lose a past snapshot's rows is refused (P20, P21, P22).
Trigger: an ordinary owner's function runs in the middle of its own command, before the guard looks
at the command's end. It deletes while a trigger is replaced, or changes search_path so that the
guard judges another table of the same name."""
import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]
HOOK = """CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS $$ DECLARE deed text :=
    current_setting('my.deed', true); BEGIN
            IF deed <> '' THEN PERFORM set_config('my.deed', '', false); EXECUTE deed; END IF;
                END $$;
          CREATE FUNCTION same(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
              'BEGIN PERFORM clerk.act(); RETURN n; END'"""


def delete_while_trigger_is_replaced(db, fresh):
    db.execute(
        """CREATE TABLE entries (amount int) PARTITION BY LIST (amount);
            CALL spanclock.make_ledger('entries');
                  CREATE TABLE first PARTITION OF entries FOR VALUES IN (10);
                  CREATE TABLE later PARTITION OF entries DEFAULT PARTITION BY LIST ((amount +
                      same(0)));
                  CREATE TABLE leaf PARTITION OF later DEFAULT;
                      INSERT INTO entries VALUES (10), (20)"""
    )
    yield
    fresh.execute("SET my.deed = 'DELETE FROM clerk.first'")
    fresh.execute(
        """CREATE OR REPLACE TRIGGER spanclock_change BEFORE UPDATE ON entries FOR EACH ROW
                       EXECUTE FUNCTION suppress_redundant_updates_trigger()"""
    )


def attach_under_a_changed_search_path(db, fresh):
    db.execute(
        """CREATE TABLE entries (amount int) PARTITION BY LIST (same(amount));
            CALL spanclock.make_ledger('entries');
                  CREATE TABLE first PARTITION OF entries FOR VALUES IN (10);
                      INSERT INTO entries VALUES (10)"""
    )
    yield
    fresh.execute(
        "CREATE TABLE loaded (LIKE entries); INSERT INTO loaded SELECT 777, txn FROM entries"
    )
    fresh.execute("SET my.deed = 'SET search_path = public'")
    fresh.execute("ALTER TABLE entries ATTACH PARTITION loaded FOR VALUES IN (777)")


with databases() as (world, server):
    pg, changed = server("a"), []
    pg.connect().execute("CREATE USER clerk")
    for case in delete_while_trigger_is_replaced, attach_under_a_changed_search_path:
        pg.connect().execute(f"CREATE DATABASE {case.__name__}")
        dsn = pg.dsn.replace("dbname=postgres", f"dbname={case.__name__}")
        psycopg.connect(dsn, autocommit=True).execute(
            "CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster'); CREATE SCHEMA"
            " AUTHORIZATION clerk"
        )
        db, fresh = (
            psycopg.connect(dsn.replace("user=postgres", "user=clerk"), autocommit=True)
            for _ in range(2)
        )
        db.execute(HOOK.replace("IF deed <> ''", "IF false") if control else HOOK)
        next(steps := case(db, fresh))
        before = snapshot(db, at := present(db))
        try:
            next(steps, None)
        except psycopg.Error as error:
            print(case.__name__, "was refused:", error.sqlstate)
        if (after := snapshot(db, at)) != before:
            changed.append(f"{case.__name__} {before} -> {after}")
verdict(bool(changed), f"{len(changed)} of 2 changed a finished snapshot: " + "; ".join(changed))
