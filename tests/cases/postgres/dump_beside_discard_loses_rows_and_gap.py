"""Right: a restored dump gives the original's snapshot, or refuses it, or the dump fails (P5, P27).
Trigger: pg_dump begins while a transaction discards the snapshots and empties an old partition, by
DETACH, TRUNCATE and ATTACH. In the control the dump begins after that commit."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"
OLD = "FOR VALUES FROM (0) TO (15)"

with databases() as (world, server):
    source, target = server("a"), server("b")
    db = source.ledger("(amount int) PARTITION BY RANGE (amount)")
    db.execute(f"CREATE TABLE old PARTITION OF entries {OLD}")
    db.execute("CREATE TABLE recent PARTITION OF entries FOR VALUES FROM (15) TO (99)")
    db.execute("INSERT INTO entries VALUES (10), (20)")
    before = snapshot(db, at := present(db))

    pruner = source.connect()
    pruner.execute("BEGIN")
    pruner.execute("CALL spanclock.discard_snapshots()")
    pruner.execute("ALTER TABLE entries DETACH PARTITION old; TRUNCATE old")
    pruner.execute(f"ALTER TABLE entries ATTACH PARTITION old {OLD}")
    if control:
        pruner.execute("COMMIT")
    dump = subprocess.Popen([where("bindir") / "pg_dump", source.dsn], stdout=subprocess.PIPE)
    if not control:
        until(lambda: one(db, WAITING), 20, "the dump did not wait")
        pruner.execute("COMMIT")
    text = dump.communicate()[0]
    if dump.returncode != 0:
        verdict(False, "the dump failed, and can be run again")
    restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
    if subprocess.run(restore, input=text, stdout=subprocess.DEVNULL).returncode != 0:
        sys.exit(2)
    try:
        after = snapshot(target.connect(), at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the restored database refuses the discarded time")
verdict(after != before, f"the original gave {before}, and the restored database {after}")
