"""Right: an idle server archives no WAL because of the worker (docs/postgres.md).
Trigger: `archive_timeout` is set. PostgreSQL ends a segment of 16 MB in each period in which
something important was logged. The period is 2 s here.
`control`: the worker has no room to run, as with `max_worker_processes = 0`."""

import sys
import time

from pg import databases, one
from world import verdict

IDLE_S = 20
SETTINGS = ["archive_mode = on", "archive_command = 'true'", "archive_timeout = 2"]
if sys.argv[1:] == ["control"]:
    SETTINGS.append("max_worker_processes = 0")
with databases() as (world, start):
    db = start("a", *SETTINGS, "autovacuum = off").ledger()
    db.execute("INSERT INTO entries VALUES (1)")
    db.execute("CHECKPOINT")  # until its first, the checkpointer sleeps through the timeout
    time.sleep(6)
    before = one(db, "SELECT archived_count FROM pg_stat_archiver")
    time.sleep(IDLE_S)
    segments = one(db, "SELECT archived_count FROM pg_stat_archiver") - before
verdict(segments > 3, f"in {IDLE_S} idle seconds the server archived {segments} segments of 16 MB")
