"""Right: once its host reads rightly again, a database takes commits (C28, P4, P10).
Trigger: the cluster has oscillator_ppm = 20. All of the host's clocks jump five minutes forward,
and before the next sync a session calls spanclock.now(). Nothing is stamped or shown meanwhile. The
control has the default, 100."""

import signal
import sys

import psycopg
from pg import databases, present
from world import MS, World, until, verdict

JUMP = 300_000 * MS
PPM = "100" if sys.argv[1:] == ["control"] else "20"


def prepare(world: World) -> None:
    world.software_clocks()
    init = world.init
    world.init = lambda sites: init(sites, "--oscillator-ppm", PPM)


with databases(hosts=("h1", "h2"), prepare=prepare) as (world, server):
    postgres = server("a")
    db = postgres.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    world.signal(signal.SIGSTOP, "h1")  # which only keeps the next sync from coming first
    world.jump("h1", counters=JUMP, wall=JUMP)
    present(db)
    world.signal(signal.SIGCONT, "h1")

    def is_right() -> bool:
        own, other = world.now("h1"), world.now("h2")
        return bool(own and other and own[1] - own[0] < 10 * MS and own[0] <= other[1])

    until(is_right, 20, "the host did not sync")
    postgres.crash()
    postgres.start()
    db, failures = postgres.connect(), []
    for sql in "CALL spanclock.use_scope('cluster')", "INSERT INTO entries VALUES (20)":
        try:
            db.execute(sql)
        except psycopg.Error as error:
            failures.append(f"{sql}: {error.sqlstate} {error.diag.message_primary}")
verdict(bool(failures), f"after the sync and a restart, these failed: {failures}")
