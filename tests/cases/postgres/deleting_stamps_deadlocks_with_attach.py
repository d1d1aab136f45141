"""Right: of a DELETE of stamps and an ATTACH of their rows, one waits and is then refused (P15,
P20). ATTACH fails with 40P01 only beside another ATTACH (P23).
Trigger: the ledger has a default partition, and the DELETE is reading an earlier ledger when the
ATTACH begins. A lock only makes that reading slow. In the control there is no default partition."""

import sys
from concurrent.futures import ThreadPoolExecutor

from pg import databases, one
from world import until, verdict

REST = "FOR VALUES IN (2)" if sys.argv[1:] == ["control"] else "DEFAULT"
DISCARD = "CALL spanclock.discard_snapshots()"
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"

with databases() as (world, server), ThreadPoolExecutor() as pool:
    pg = server("a")
    db = pg.ledger()
    db.execute("CREATE TABLE days (day int) PARTITION BY LIST (day)")
    db.execute("CALL spanclock.make_ledger('days')")
    db.execute("CREATE TABLE first PARTITION OF days FOR VALUES IN (1)")
    db.execute(f"CREATE TABLE rest PARTITION OF days {REST}")
    txn = one(db, "INSERT INTO days VALUES (1) RETURNING txn")
    db.execute(f"{DISCARD}; ALTER TABLE days DETACH PARTITION first")
    db.execute("BEGIN; LOCK entries")
    steps = []
    for step in (
        f"DELETE FROM spanclock.commits WHERE txn = {txn}",
        f"{DISCARD}; ALTER TABLE days ATTACH PARTITION first FOR VALUES IN (1)",
    ):
        steps.append(pool.submit(pg.connect().execute, step))
        until(lambda: steps[-1].done() or one(db, WAITING) == len(steps), 10)
    db.execute("COMMIT")
    codes = [step.exception() and step.exception().sqlstate for step in steps]
verdict("40P01" in codes, f"the DELETE and the ATTACH ended with the errors {codes}")
