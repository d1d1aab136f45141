"""Right: new partitions work as usual, and a dump fails only for the reasons that the manual lists
(docs/postgres.md, Changing a ledger and Restoring).
Trigger: pg_dump begins while an ATTACH of an empty table is waiting for a report. In the control it
begins once the ATTACH has ended."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from pg import databases, one, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"

with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres = server("a")
    db = postgres.ledger("(amount int) PARTITION BY LIST (amount)")
    db.execute("CREATE TABLE tomorrow (LIKE entries INCLUDING ALL)")
    report, watcher = postgres.connect(), postgres.connect()
    report.execute("BEGIN; TABLE entries")
    attaching = pool.submit(
        db.execute, "ALTER TABLE entries ATTACH PARTITION tomorrow FOR VALUES IN (2)"
    )
    until(lambda: attaching.done() or one(watcher, WAITING), 20, "the ATTACH is slow")
    if control:
        report.commit()
        attaching.result()
    dump = subprocess.Popen([where("bindir") / "pg_dump", postgres.dsn], stdout=subprocess.DEVNULL)
    until(lambda: dump.poll() is not None or one(watcher, WAITING) == 2, 5)
    report.commit()
    code, error = dump.wait(), attaching.exception()
verdict(bool(code or error), f"pg_dump exited {code}; the ATTACH's error: {error}")
