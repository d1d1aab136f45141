"""Right: if some of a ledger's rows are missing from a restore, read_at refuses the whole past. It
never gives another snapshot than the original did (P5, docs/postgres.md on restoring).
Trigger: the dump leaves out an old partition's rows. Before the first use, a migration moves the
ledger to another schema. In the control the clock is used before the migration."""

import sys

from pg import REFUSAL, answer, databases, present, snapshot
from pg_scenes import dump, restore
from world import verdict

PARTS = """(amount int) PARTITION BY RANGE (amount);
  CREATE TABLE old PARTITION OF entries FOR VALUES FROM (0) TO (15);
  CREATE TABLE recent PARTITION OF entries DEFAULT"""

with databases() as (world, server):
    old, new = server("a"), server("b")
    db = old.ledger(PARTS)
    db.execute("INSERT INTO entries VALUES (10), (20)")
    shown = snapshot(db, at := present(db))
    db = restore(dump(old.dsn, "--exclude-table-data=old"), new)
    if sys.argv[1:] == ["control"]:
        present(db)
    db.execute("CREATE SCHEMA books; ALTER TABLE entries SET SCHEMA books; SET search_path = books")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the original gave {shown}, and the restore {again}")
