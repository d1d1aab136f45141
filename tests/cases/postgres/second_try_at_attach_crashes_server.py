"""Right: a table whose rows were given `txn = spanclock.txn()` can be attached, and they get the
transaction's stamp (P21). At worst that is refused. The server stays up.
Trigger: the first try adds a column with the wrong type, so PostgreSQL refuses the ATTACH, and all
is rolled back. The second try has the right type. The control makes only the second try."""
import sys

import psycopg
from pg import databases
from pg_scenes import clerk_and_bystander, stamp_beside
from world import verdict

TRY = """BEGIN;
         ALTER TABLE {part} ADD booked_ns {type}, ADD txn bigint NOT NULL DEFAULT 0;
         UPDATE {part} SET booked_ns = 1800000000000000000 + amount * 4000000,
                           txn = spanclock.txn();
         ALTER TABLE entries ATTACH PARTITION {part} FOR VALUES FROM (1) TO (1001);
         COMMIT"""

with databases() as (world, server):
    db, bystander = clerk_and_bystander(server("a"))
    db.execute(
        "CREATE TABLE entries (amount bigint, booked_ns numeric) PARTITION BY RANGE (amount)"
    )
    db.execute("CALL spanclock.make_ledger('entries')")
    db.execute("CREATE TABLE loaded AS SELECT generate_series(1, 1000)::bigint AS amount")
    if sys.argv[1:] != ["control"]:
        try:
            db.execute(TRY.format(part="loaded", type="bigint"))
            print("the first try was not refused"), sys.exit(2)
        except psycopg.errors.DatatypeMismatch as error:
            print("first try:", error.diag.message_primary)
            db.execute("ROLLBACK")
    outcome, ended = stamp_beside(bystander, db, TRY.format(part="loaded", type="numeric"))
verdict(bool(ended), f"second try: {outcome}; another session: {ended or 'goes on'}")
