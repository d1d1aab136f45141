"""Right: whatever would change a past snapshot's rows is refused (P20), and a restored dump gives
the original's snapshots up to the copy, or refuses them (P27, P29, P31).
Trigger: a ledger has a stored generated column, and its owner replaces the function that fills it,
so that new rows get a new fee. In the control the function stays."""

import contextlib
import subprocess
import sys

import psycopg
from pg import databases, present, where
from world import verdict

FEE = "CREATE OR REPLACE FUNCTION fee_of(amount int) RETURNS int IMMUTABLE RETURN amount * {} / 100"


def fees(db, at):
    db.execute("CALL spanclock.read_at(%s)", [at])
    rows = "SELECT amount, fee FROM entries JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"
    return db.execute(rows, [at]).fetchall()


with databases() as (world, server):
    original, copy = server("a"), server("b")
    original.connect().execute(FEE.format(1))
    db = original.ledger("(amount int, fee int GENERATED ALWAYS AS (fee_of(amount)) STORED)")
    db.execute("INSERT INTO entries VALUES (1000)")
    before = fees(db, at := present(db))
    if sys.argv[1:] != ["control"]:
        with contextlib.suppress(psycopg.errors.IntegrityConstraintViolation):
            db.execute(FEE.format(2))
    db.execute("INSERT INTO entries VALUES (5000)")
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-d", original.dsn])
    psql = [where("bindir") / "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-d", copy.dsn]
    subprocess.run(psql, input=dump, stdout=subprocess.DEVNULL, check=True)
    after = fees(copy.connect(), at)
verdict(after != before, f"at one time the original gave {before}, and the restored dump {after}")
