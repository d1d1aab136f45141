"""Right: once its host reads rightly again, a database takes commits (C28, P4, P10).
Trigger: all of the host's clocks jump 12 s forward, which leaves its span under 5 ms, and before
the next sync a session calls spanclock.now(). In the control nobody calls it."""

import signal
import sys

import psycopg
from pg import databases, present
from world import MS, World, until, verdict

JUMP = 12_000 * MS

with databases(hosts=("h1", "h2"), prepare=World.software_clocks) as (world, server):
    db = server("a").ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    world.signal(signal.SIGSTOP, "h1")  # which only keeps the next sync from coming first
    world.jump("h1", counters=JUMP, wall=JUMP)
    if sys.argv[1:] != ["control"]:
        present(db)
    world.signal(signal.SIGCONT, "h1")

    def is_right() -> bool:
        own, other = world.now("h1"), world.now("h2")
        return bool(own and other and own[1] - own[0] < 10 * MS and own[0] <= other[1])

    until(is_right, 20, "the host did not sync")
    failure = None
    try:
        db.execute("INSERT INTO entries VALUES (20)")
    except psycopg.errors.InvalidParameterValue as error:
        failure = error.diag.message_primary
verdict(bool(failure), f"after the sync, the commit's error was: {failure}")
