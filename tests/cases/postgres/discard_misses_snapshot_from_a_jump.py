"""Right: once read_at(T) has returned, T gives the same rows or is refused (P5, P24). That holds
for a snapshot given while the clocks had jumped ahead too: later commits are stamped above it
(P12).
Trigger: the host's clocks jump 5 s ahead, and a snapshot is taken before the next sync. After the
sync, an old partition is dropped under discard_snapshots. In the control the clocks don't jump."""

import sys

import psycopg
from pg import databases, snapshot
from pg_scenes import snapshot_during_jump
from world import MS, World, verdict

JUMP = 0 if sys.argv[1:] == ["control"] else 5000 * MS

with databases(hosts=("h1", "h2"), prepare=World.software_clocks) as (world, server):
    db = server("a").ledger("(amount int) PARTITION BY LIST (amount)")
    for amount in 10, 20:
        db.execute(f"CREATE TABLE p{amount} PARTITION OF entries FOR VALUES IN ({amount})")
        db.execute(f"INSERT INTO entries VALUES ({amount})")
    at, before = snapshot_during_jump(world, db, JUMP)
    try:
        db.execute("BEGIN; CALL spanclock.discard_snapshots(); DROP TABLE p10; COMMIT")
        after = snapshot(db, at)
    except psycopg.Error as error:
        verdict(False, f"refused with {error.sqlstate}: {error.diag.message_primary}")
verdict(after != before, f"the snapshot was {before}, and after another read_at it is {after}")
