"""Right: only stamps that no ledger refers to can be deleted, and of two open transactions that
together would break a guard, one waits or fails (docs/postgres.md).
Trigger: an archived partition is attached again, after discard_snapshots, while another session
deletes its stamp. Either may begin. In the control the first commits before the second begins."""

import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

control = sys.argv[1:] == ["control"]
DISCARD = "CALL spanclock.discard_snapshots()"
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"

with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres, wrong = server("a"), []
    db, other = postgres.ledger("(amount int) PARTITION BY LIST (amount)"), postgres.connect()
    for n in 1, 2:
        db.execute(f"CREATE TABLE part{n} PARTITION OF entries FOR VALUES IN ({n})")
        txn = one(db, f"INSERT INTO entries VALUES ({n}) RETURNING txn")
        db.execute(f"{DISCARD}; ALTER TABLE entries DETACH PARTITION part{n}")
        steps = (
            f"{DISCARD}; ALTER TABLE entries ATTACH PARTITION part{n} FOR VALUES IN ({n})",
            f"DELETE FROM spanclock.commits WHERE txn = {txn}",
        )
        first, second = steps if n == 1 else reversed(steps)
        db.execute(first if control else "BEGIN;" + first)
        racing = pool.submit(other.execute, second)
        until(lambda: racing.done() or one(db, WAITING), 20, "the second is slow")
        db.commit()
        try:
            racing.result()
        except psycopg.errors.IntegrityConstraintViolation:
            print("the second is refused")
        held = [row[0] for row in db.execute("SELECT amount FROM entries ORDER BY 1")]
        if (shown := snapshot(db, present(db))) != held:
            wrong.append(f"the ledger holds {held}, and a new snapshot shows {shown}")
            break
verdict(bool(wrong), "; ".join(wrong) or "each row has its stamp")
