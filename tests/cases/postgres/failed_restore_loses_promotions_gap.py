"""Right: a promoted standby refuses the times at which the old primary may have shown more (P26).
Trigger: it had missed all use of the database, and before its own first use a restore brings it no
stamps: one is empty, or rolls back. The control tries none."""
import sys

import psycopg
from pg import databases, present, snapshot
from world import verdict

control = sys.argv[1:] == ["control"]
TRIES = (
    "INSERT INTO spanclock.commits SELECT 1, 1 WHERE false",
    "BEGIN; INSERT INTO spanclock.commits VALUES (1, 1); ROLLBACK",
)

with databases() as (world, server):
    primary, wrong = server("a"), []
    db = primary.connect()
    db.execute(
        """CREATE EXTENSION spanclock; CREATE TABLE entries (amount int);
           CALL spanclock.make_ledger('entries');
           INSERT INTO spanclock.timescale VALUES ('cluster', spanclock.timescale_of('cluster'))"""
    )
    standbys = [server(name, copy_of=primary).connect() for name in "bc"]
    for standby in standbys:
        standby.execute("SELECT pg_promote()")
    db.execute("INSERT INTO entries VALUES (10)")
    before = snapshot(db, at := present(db))
    primary.crash()
    for standby, restore in zip(standbys, TRIES):
        if not control:
            standby.execute(restore)
        try:
            wrong.append(f"one time gave {before}, and then {snapshot(standby, at)}")
        except psycopg.errors.SnapshotTooOld:
            pass
verdict(bool(wrong), "; ".join(wrong) or "both refused")
