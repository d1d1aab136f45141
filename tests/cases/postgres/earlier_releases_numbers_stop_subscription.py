"""Right: a subscriber to spanclock.commits gets its publisher's commits (P25).
Trigger: both made stamped commits under an earlier release, and so gave out the same numbers. In
the control the subscriber begins under today's library."""

import contextlib
import sys

from pg import databases
from pg_scenes import first_copy_of_stamps
from world import verdict

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    for each in source, target:
        is_new = each is target and sys.argv[1:] == ["control"]
        with contextlib.nullcontext() if is_new else each.earlier_library():
            db = each.ledger(version=3)
        for _ in range(100):
            db.execute("INSERT INTO entries VALUES (1)")
        each.connect().execute("ALTER EXTENSION spanclock UPDATE")
    left, errors = first_copy_of_stamps(source, target)
verdict(bool(left), f"after {errors} errors, {left} tables are not in sync")
