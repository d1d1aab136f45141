"""Right: a finished snapshot never changes (P5), and read_at waits for the disk whatever
synchronous_commit says (P6).
Trigger: with synchronous_commit = off, a transaction calls discard_snapshots and detaches a
partition. A read_at waits for it, while a commit raises the mark past its T. It then flushes
nothing, shows the ledger without the partition, and a crash brings the partition back."""
import sys
import threading
import time

import psycopg
from pg import databases, present, snapshot
from pg_scenes import reopen_any_restart
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a", "synchronous_commit = " + ("on" if control else "off"), "autovacuum = off")
    db = pg.ledger("(day int, amount int) PARTITION BY LIST (day)")
    db.execute(
        "CREATE TABLE old PARTITION OF entries FOR VALUES IN (1); CREATE TABLE new PARTITION OF"
        " entries DEFAULT"
    )
    db.execute("CREATE TABLE other (amount int); CALL spanclock.make_ledger('other')")
    db.execute("INSERT INTO entries VALUES (1, 10), (2, 20)")
    for attempt in range(5):
        db, keeper, auditor, before = pg.connect(), pg.connect(), pg.connect(), []
        keeper.execute(
            "BEGIN; CALL spanclock.discard_snapshots(); ALTER TABLE entries DETACH PARTITION old"
        )
        at = present(auditor)
        audit = threading.Thread(target=lambda: before.extend(snapshot(auditor, at)))
        audit.start()
        time.sleep(1.1)
        db.execute("INSERT INTO other VALUES (1)")
        keeper.execute("COMMIT")
        audit.join()
        pg.crash()
        pg.start()
        db = reopen_any_restart(pg.connect())
        try:
            after = snapshot(db, at)
        except psycopg.errors.SnapshotTooOld:
            after = before
        if after != before:
            break
        db.execute(
            "UPDATE old SET txn = spanclock.txn(); ALTER TABLE entries ATTACH PARTITION old FOR"
            " VALUES IN (1)"
        )
verdict(
    after != before,
    f"in try {attempt + 1}, one snapshot gave {before}, and after the crash {after}",
)
