"""Right: whatever would add rows to a past snapshot is refused (P20, P21, P5).
Trigger: an ordinary owner writes to a table that is no ledger, and a function in that statement
attaches the table to a ledger. The statement goes on with the triggers that it began with."""
import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]
WRITES = {
    "insert": "INSERT INTO loose VALUES (777, attach_and_give({}))",
    "rewrite": """INSERT INTO loose VALUES (777, spanclock.txn());
                  ALTER TABLE loose ALTER txn TYPE bigint USING attach_and_give({} + txn - txn)""",
}

with databases() as (world, server):
    pg, changed = server("a"), []
    pg.connect().execute("CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster')")
    for name, write in WRITES.items():
        pg.connect().execute(f"CREATE USER by_{name}; CREATE SCHEMA AUTHORIZATION by_{name}")
        db = psycopg.connect(pg.dsn.replace("user=postgres", f"user=by_{name}"), autocommit=True)
        attach = "ALTER TABLE entries ATTACH PARTITION loose FOR VALUES IN (777);"
        db.execute(
            f"""CREATE TABLE entries (amount int) PARTITION BY LIST (amount);
            CALL spanclock.make_ledger('entries');
            CREATE TABLE first PARTITION OF entries FOR VALUES IN (10);
            INSERT INTO entries VALUES (10);
            CREATE TABLE loose (LIKE entries);
            CREATE FUNCTION attach_and_give(n bigint) RETURNS bigint LANGUAGE plpgsql AS
              'BEGIN {"" if control else attach} RETURN n; END'"""
        )
        (old,) = db.execute("SELECT txn FROM entries").fetchone()
        before = snapshot(db, at := present(db))
        try:
            db.execute(write.format(old))
            if control:
                db.execute(attach)
        except psycopg.Error as error:
            print(name, "was refused:", error.sqlstate)
        if (after := snapshot(db, at)) != before:
            changed.append(f"{name} {before} -> {after}")
verdict(bool(changed), f"{len(changed)} of 2 changed a finished snapshot: " + "; ".join(changed))
