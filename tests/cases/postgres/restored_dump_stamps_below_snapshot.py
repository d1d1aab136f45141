"""Right: a restored dump's snapshots agree with the original's up to the copy (P5, P27). After a
snapshot that was given during a jump, later commits are stamped above it, or fail (P12).
Trigger: the host's clocks jump 8 s ahead, and a snapshot is taken before the next sync. After the
sync, the database is dumped and restored, and takes a commit. In the control the clocks don't
jump."""

import signal
import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import MS, World, until, verdict

JUMP = 0 if sys.argv[1:] == ["control"] else 8000 * MS

with databases(hosts=("h1", "h2"), prepare=World.software_clocks) as (world, server):
    old, new = server("a"), server("b", host="h2")
    db = old.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    world.signal(signal.SIGSTOP, "h1")  # which only keeps the next sync from coming first
    world.jump("h1", counters=JUMP, wall=JUMP)
    shown = snapshot(db, at := present(db))
    world.signal(signal.SIGCONT, "h1")

    def is_right():
        own, other = world.now("h1"), world.now("h2")
        return bool(own and other and own[1] - own[0] < 10 * MS and own[0] <= other[1])

    until(is_right, 4, "the host did not sync")
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", old.dsn])
    old.crash()
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", new.dsn], input=dump, check=True)
    db = new.connect()
    try:
        present(db)
        db.execute("INSERT INTO entries VALUES (20)")
        again = snapshot(db, at)
    except psycopg.Error as error:
        verdict(False, f"refused with {error.sqlstate}: {error.diag.message_primary}")
verdict(again != shown, f"a snapshot from before the dump was {shown}, and is now {again}")
