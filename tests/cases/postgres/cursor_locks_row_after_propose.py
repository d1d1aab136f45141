"""Right: a transaction that locks a row after propose fails with 25000 (P9), as that row may be
from a commit with a higher stamp.
Trigger: the lock comes from fetching a FOR UPDATE cursor that was declared before propose.
The control locks the row with a plain SELECT FOR UPDATE."""

import sys

import pg
import psycopg
import world as toolkit

control = sys.argv[1:] == ["control"]
LOCK = "SELECT balance FROM accounts FOR UPDATE"
with pg.databases() as (world, server):
    postgres = server("a")
    db, other = postgres.ledger(), postgres.connect()
    db.execute("CREATE TABLE accounts AS SELECT 0 AS balance")
    db.execute("BEGIN")
    db.execute("INSERT INTO entries VALUES (2)")
    db.execute(f"DECLARE account CURSOR FOR {LOCK}")
    db.execute("CALL spanclock.propose()")
    other.execute("SELECT spanclock.wait_past(%s)", [pg.present(other) + 10**8])
    other.execute("UPDATE accounts SET balance = 1; INSERT INTO entries VALUES (1)")
    seen = pg.one(db, LOCK if control else "FETCH account")
    try:
        db.execute("COMMIT")
    except psycopg.errors.InvalidTransactionState:
        toolkit.verdict(False, "the commit failed with 25000")
    order = db.execute(
        "SELECT amount FROM entries JOIN spanclock.commits USING (txn) ORDER BY stamp_ns"
    ).fetchall()
toolkit.verdict(
    True, f"transaction 2 locked the row that {seen} wrote, and committed; by stamp: {order}"
)
