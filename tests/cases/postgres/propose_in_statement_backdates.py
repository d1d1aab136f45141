"""Right: a finished snapshot never changes (P5), read_at waits for a proposal that has rows (P8),
and a write after propose fails (P9).
Trigger: a role with only INSERT calls propose from a function in its INSERT into a partitioned
ledger, before the first row is routed. No floor is announced, the row is written afterwards, and it
commits whenever the role likes, with the old stamp."""
import sys
import time

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger("(day int, amount int) PARTITION BY LIST (day)")
    db.execute("CREATE TABLE rest PARTITION OF entries DEFAULT; INSERT INTO entries VALUES (1, 10)")
    db.execute("CREATE USER teller; GRANT INSERT ON entries TO teller")
    teller = psycopg.connect(pg.dsn.replace("user=postgres", "user=teller"), autocommit=True)
    teller.execute(
        """CREATE FUNCTION pg_temp.proposed(amount int) RETURNS int LANGUAGE plpgsql AS $$
                      DECLARE stamp bigint; BEGIN CALL spanclock.propose(stamp); RETURN amount;
                          END $$"""
    )
    teller.execute("BEGIN")
    try:
        if control:
            teller.execute("INSERT INTO entries VALUES (1, 777)")
            teller.execute("CALL spanclock.propose()")
        else:
            teller.execute("INSERT INTO entries VALUES (1, pg_temp.proposed(777))")
    except psycopg.Error as error:
        print("the INSERT was refused:", error.sqlstate)
    time.sleep(1)
    at = present(db)
    db.execute("SET lock_timeout = '2s'")
    try:
        before = snapshot(db, at)
    except psycopg.errors.LockNotAvailable:
        before = None
    try:
        teller.execute("COMMIT")
    except psycopg.Error as error:
        print("the COMMIT was refused:", error.sqlstate)
    after = snapshot(db, at)
verdict(
    before not in (None, after),
    (
        f"one snapshot gave {before}, and later {after}"
        if before
        else f"read_at waited, and then gave {after}"
    ),
)
