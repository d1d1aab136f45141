"""Right: with early release, a cancel in a commit's wait is ignored (P18), so a client that is told
of an error has not committed.
Trigger: the server logs slow statements (log_min_duration_statement), and a client's timeout
cancels in the wait. The cancel is only put off: the log line raises it, after the commit. The
client gets 57014, which means "rolled back", and its row is in the ledger."""
import sys
import threading

import pg
import psycopg
from pg import databases, present, snapshot
from world import MS, World, until, verdict

control = sys.argv[1:] == ["control"]
pg.World = lambda: World(relayed=True)


def far_host(world):
    world.delays[world.number("h1"), world.number("s1")] = 200


with databases(prepare=far_host) as (world, server):
    a = server(
        "a",
        "shared_preload_libraries = spanclock",
        "log_min_messages = warning",
        "log_min_duration_statement = 50ms",
    )
    admin = a.ledger()
    admin.execute("ALTER DATABASE postgres SET spanclock.early_release = on")
    until(lambda: (span := world.now("h1")) and span[1] - span[0] > 150 * MS, 10, "no wide span")
    db, failed = a.connect(), []
    for amount in range(10):
        db.execute("BEGIN")
        db.execute("INSERT INTO entries VALUES (%s)", [amount])
        timeout = threading.Timer(0.1, (lambda: None) if control else db.cancel)
        timeout.start()
        try:
            db.execute("COMMIT")
        except psycopg.errors.QueryCanceled:
            failed.append(amount)
        timeout.join()
    kept = [amount for amount in snapshot(admin, present(admin)) if amount in failed]
verdict(
    bool(kept),
    f"{len(failed)} of 10 COMMITs failed with 57014, and {len(kept)} of those are in the ledger",
)
