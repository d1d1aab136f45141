"""Right: a subscriber stays one while its subscription has no tables, and as it gets them back, so
reading the clock doesn't end its restore (docs/postgres.md, Replication).
Trigger: sessions read the clock while a refresh gives a subscription its tables, as after
pg_upgrade. An empty publication sets that scene again and again. In the control nobody reads."""

import sys
import threading
import time

from pg import databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
POLL = "SELECT count(spanclock.now()) FROM generate_series(1, 20)"

with databases() as (world, server):
    source, target = server("a"), server("b")
    old, new = source.ledger(), target.connect()
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    old.execute("CREATE PUBLICATION nothing")
    new.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int)")
    new.execute("CALL spanclock.make_ledger('entries')")
    new.execute(
        f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books"
        " WITH (copy_data = false)"
    )
    new.execute("CALL spanclock.use_scope('cluster')")
    stop = threading.Event()

    def poll() -> None:
        with target.connect() as db:
            while not stop.is_set():
                db.execute(POLL)

    pollers = [threading.Thread(target=poll) for _ in range(0 if control else 3)]
    for poller in pollers:
        poller.start()
    end, refreshes, ended = time.monotonic() + 20, 0, False
    while time.monotonic() < end and not ended:
        for name in "nothing", "books":
            new.execute(f"ALTER SUBSCRIPTION books SET PUBLICATION {name} WITH (copy_data = false)")
        refreshes += 1
        ended = one(new, "SELECT closed_ns <> -1 FROM spanclock.marks")
    stop.set()
    for poller in pollers:
        poller.join()
verdict(ended, f"after {refreshes} refreshes the restore has ended: {ended}")
