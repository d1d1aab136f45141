"""Right: once read_at(T) has returned, T gives the same rows or is refused (P5, P24). That holds
for a snapshot given while the clocks had jumped ahead too: later commits are stamped above it
(P12).
Trigger: the host's clocks jump 5 s ahead, and a snapshot is taken before the next sync. After the
sync, an old partition is dropped under discard_snapshots. In the control the clocks don't jump."""

import signal
import sys

import psycopg
from pg import databases, present, snapshot
from world import MS, World, until, verdict

JUMP = 0 if sys.argv[1:] == ["control"] else 5000 * MS

with databases(hosts=("h1", "h2"), prepare=World.software_clocks) as (world, server):
    db = server("a").ledger("(amount int) PARTITION BY LIST (amount)")
    for amount in 10, 20:
        db.execute(f"CREATE TABLE p{amount} PARTITION OF entries FOR VALUES IN ({amount})")
        db.execute(f"INSERT INTO entries VALUES ({amount})")
    world.signal(signal.SIGSTOP, "h1")  # which only keeps the next sync from coming first
    world.jump("h1", counters=JUMP, wall=JUMP)
    before = snapshot(db, at := present(db))
    world.signal(signal.SIGCONT, "h1")

    def is_right():
        own, other = world.now("h1"), world.now("h2")
        return bool(own and other and own[1] - own[0] < 10 * MS and own[0] <= other[1])

    until(is_right, 4, "the host did not sync")
    try:
        db.execute("BEGIN; CALL spanclock.discard_snapshots(); DROP TABLE p10; COMMIT")
        after = snapshot(db, at)
    except psycopg.Error as error:
        verdict(False, f"refused with {error.sqlstate}: {error.diag.message_primary}")
verdict(after != before, f"the snapshot was {before}, and after another read_at it is {after}")
