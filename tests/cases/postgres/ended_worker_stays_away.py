"""Right: a restart's gap begins about a second before the server went down, also in an idle
database (docs/postgres.md).
Trigger: an operator ends all other sessions with `pg_terminate_backend`, which ends the worker too.
`control`: only the clients' sessions are ended."""

import sys
import time

from pg import databases, one
from world import verdict

CLIENTS = "AND backend_type = 'client backend'" if sys.argv[1:] == ["control"] else ""
with databases() as (world, start):
    server = start("a")
    db = server.ledger()
    db.execute("INSERT INTO entries VALUES (1)")
    time.sleep(2)
    others = f"FROM pg_stat_activity WHERE pid <> pg_backend_pid() {CLIENTS}"
    db.execute(f"SELECT pg_terminate_backend(pid) {others}")
    time.sleep(15)
    stopped = world.now("h1")[1]
    server.stop()
    server.start()
    db = server.connect()
    db.execute("SELECT spanclock.now()")
    early_s = (stopped - one(db, "SELECT max(after_ns) FROM spanclock.gaps")) / 1e9
verdict(early_s > 8, f"the gap begins {early_s:.1f} s before the stop")
