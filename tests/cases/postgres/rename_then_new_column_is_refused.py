"""Right: a new column with a constant default works as usual (P23), and so does renaming a value of
an enum that no ledger has (P22).
Trigger: one migration renames such a value, and then gives a ledger its first column of that type.
The control does the two in separate transactions."""
import sys

import psycopg
from pg import databases
from world import verdict

between = "COMMIT; BEGIN;" if sys.argv[1:] == ["control"] else ""

with databases() as (world, server):
    db, refusal = server("a").ledger(), None
    db.execute("INSERT INTO entries VALUES (10); CREATE TYPE side AS ENUM ('dr')")
    db.execute(
        f"""BEGIN; ALTER TYPE side RENAME VALUE 'dr' TO 'debit'; {between}
            ALTER TABLE entries ADD side side DEFAULT 'debit'"""
    )
    try:
        db.execute("COMMIT")
    except psycopg.Error as error:
        refusal = error.diag.message_primary
verdict(bool(refusal), f"the commit was refused: {refusal}" if refusal else "it committed")
