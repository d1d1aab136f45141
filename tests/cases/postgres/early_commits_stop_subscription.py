"""Right: a subscriber to spanclock.commits gets its publisher's commits (P25), and each transaction
has a number of its own (P2).
Trigger: it has made stamped commits of its own before it subscribes. The control makes none."""

import sys

from pg import databases
from pg_scenes import first_copy_of_stamps
from world import verdict

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, db = source.ledger(), target.ledger()
    for _ in range(100):
        old.execute("INSERT INTO entries VALUES (1)")
        if sys.argv[1:] != ["control"]:
            db.execute("INSERT INTO entries VALUES (2)")
    left, errors = first_copy_of_stamps(source, target)
verdict(bool(left), f"after {errors} errors, {left} tables are not in sync")
