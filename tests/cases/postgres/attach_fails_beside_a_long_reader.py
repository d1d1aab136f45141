"""Right: a partition can be attached to a ledger beside its readers, as to any other table.
Trigger: a transaction that has read the ledger stays open. In the control it has ended."""

import sys

import psycopg
from pg import databases
from world import verdict

with databases() as (world, server):
    db = (pg := server("a")).ledger("(amount int) PARTITION BY LIST (amount)")
    db.execute("CREATE TABLE part (LIKE entries INCLUDING ALL)")
    (reader := pg.connect()).execute("BEGIN; TABLE entries")
    if sys.argv[1:] == ["control"]:
        reader.commit()
    try:
        db.execute("ALTER TABLE entries ATTACH PARTITION part FOR VALUES IN (1)")
    except psycopg.OperationalError as error:
        verdict(True, f"the attach fails with {error.sqlstate}")
verdict(False, "the partition is attached")
