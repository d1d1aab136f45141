"""Right: a dump fails with 40001 only beside a discard or the DDL that the manual lists (P32).
Trigger: the dump leaves out a ledger with -T, while an open transaction adds a column to that one.
In the control the transaction has committed."""

import subprocess
import sys

from pg import databases, where
from world import verdict

with databases() as (world, server):
    db = (source := server("a")).ledger()
    db.execute("CREATE TABLE archive (amount int); CALL spanclock.make_ledger('archive')")
    db.execute("BEGIN; ALTER TABLE archive ADD COLUMN note text")
    if sys.argv[1:] == ["control"]:
        db.execute("COMMIT")
    dump = [where("bindir") / "pg_dump", "-T", "archive", source.dsn]
    done = subprocess.run(dump, capture_output=True, text=True, timeout=30)
verdict(done.returncode != 0, f"pg_dump exits {done.returncode}: {done.stderr.splitlines()[1:2]}")
