"""Right: a superuser may delete stamps that no ledger refers to (P15).
Trigger: another session drops an empty ledger meanwhile. In the control it has committed by
then."""

import sys
from concurrent.futures import ThreadPoolExecutor

from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"

with databases() as (world, server), ThreadPoolExecutor() as pool:
    pg = server("a")
    db = pg.ledger()
    db.execute("CREATE TABLE drafts (amount int); CALL spanclock.make_ledger('drafts')")
    unused = one(db, "SELECT spanclock.txn()")
    db.execute("DROP TABLE drafts" if control else "BEGIN; DROP TABLE drafts")
    delete = pool.submit(
        pg.connect().execute, f"DELETE FROM spanclock.commits WHERE txn = {unused}"
    )
    until(lambda: delete.done() or one(db, WAITING), 10)
    db.execute("COMMIT")
    error = delete.exception()
verdict(
    error, f"the DELETE fails with {error.sqlstate}: {error}" if error else "the stamp is deleted"
)
