"""Right: ROLLBACK TO a savepoint keeps the transaction's number and any agreed stamp (P11).
Trigger: the ledger has a deferred foreign key, and the savepoint was made before propose. The
client writes and locks nothing after propose. In the control the key is not deferred."""

import sys

import psycopg
from pg import databases, one
from world import verdict

DEFERRED = "" if sys.argv[1:] == ["control"] else "DEFERRABLE INITIALLY DEFERRED"

with databases() as (world, server):
    db = server("a").ledger("(account int)")
    db.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    db.execute(f"ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts {DEFERRED}")
    db.execute("BEGIN; INSERT INTO entries VALUES (1); SAVEPOINT written")
    agreed = one(db, "CALL spanclock.propose()")
    db.execute(f"CALL spanclock.commit_at({agreed}); ROLLBACK TO written")
    try:
        db.execute("PREPARE TRANSACTION 'transfer'")
    except psycopg.Error as error:
        verdict(True, f"PREPARE fails with {error.sqlstate}: {error.diag.message_primary}")
    db.execute("COMMIT PREPARED 'transfer'")
    stamp = one(db, "SELECT stamp_ns FROM entries JOIN spanclock.commits USING (txn)")
verdict(stamp != agreed, f"agreed on {agreed}, and stamped {stamp}")
