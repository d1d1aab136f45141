"""Right: a subscriber to the stamps that was seeded from a dump gets its publisher's rows.
Trigger: the clock is read there after the restore, and before the subscription. In the control it
is not."""

import subprocess
import sys

from pg import databases, one, present, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
ROWS = "SELECT count(*) FROM entries"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new = source.ledger(), target.connect()
    old.execute("INSERT INTO entries VALUES (10)")
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps")
    old.execute("SELECT pg_create_logical_replication_slot('books', 'pgoutput')")
    text = subprocess.check_output([where("bindir") / "pg_dump", source.dsn])
    restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
    subprocess.run(restore, input=text, capture_output=True, check=True)
    if not control:
        present(new)
    new.execute(
        f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
            WITH (create_slot = false, copy_data = false)"""
    )
    old.execute("INSERT INTO entries VALUES (20)")
    old.execute("INSERT INTO entries VALUES (30)")
    until(lambda: one(new, ROWS) == 3, 10)
    rows = one(new, ROWS)
    errors = one(new, "SELECT apply_error_count FROM pg_stat_subscription_stats")
verdict(rows != 3, f"the subscriber has {rows} of 3 rows, and its worker has failed {errors} times")
