"""Right: a ledger may have partitions, and new columns and indexes work as usual
(docs/postgres.md): in about the memory that PostgreSQL itself needs, as in 0.3.0.
Trigger: one transaction changes 400 tables, ledgers or not. For each the guard copies every row of
pg_depend that refers to its schema or parent, several times, and frees none. So memory grows with
the square of their number, to 3 or 5 GB at 1,000. The control has 40."""
import re
import sys
import time
from pathlib import Path

from pg import databases
from world import verdict

PARTS = 40 if "control" in sys.argv else 400
with databases() as (world, server):
    a = server("a", "fsync = off")
    db = a.connect()
    db.execute("CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster')")
    for table in "entries", "plain":
        db.execute(f"CREATE TABLE {table} (day int, amount int) PARTITION BY LIST (day)")
        for n in range(PARTS):
            db.execute(f"CREATE TABLE {table}{n} PARTITION OF {table} FOR VALUES IN ({n})")
    peaks = {}
    for sql in (
        "CALL spanclock.make_ledger('entries')",
        "CREATE INDEX ON entries (amount)",
        "ALTER TABLE plain ADD COLUMN note text",
        f"DO $$ BEGIN FOR n IN 1..{PARTS} LOOP"
        " EXECUTE format('CREATE TABLE t%s (id serial PRIMARY KEY, note text)', n);"
        " END LOOP; END $$",
    ):
        with a.connect() as session:
            start = time.monotonic()
            session.execute(sql)
            status = Path(f"/proc/{session.info.backend_pid}/status").read_text()
        megabytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
        peaks[sql[:30]] = megabytes, round(time.monotonic() - start, 1)
    verdict(max(peaks.values())[0] > 250, f"peak MB and seconds of one session: {peaks}")
