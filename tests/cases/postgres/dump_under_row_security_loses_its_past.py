"""Right: a whole dump, restored into a new database, answers for its past (P27, P29).
Trigger: a ledger has a generated column and row security. The backup role, whose policy shows it
every row, dumps with --enable-row-security. In the control a superuser makes the same dump."""

import subprocess
import sys

from pg import answer, databases, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]
POLICY = """ALTER TABLE entries ENABLE ROW LEVEL SECURITY;
  CREATE POLICY everything ON entries FOR SELECT TO backup USING (true)"""

with databases() as (world, server):
    old, new = server("a"), server("b")
    for each in old, new:
        each.connect().execute("CREATE USER backup IN ROLE pg_read_all_data")
    db = old.ledger("(amount int, fee int GENERATED ALWAYS AS (amount / 10) STORED)")
    db.execute(POLICY)
    db.execute("INSERT INTO entries VALUES (10)")
    before = snapshot(db, at := present(db))
    options = ["-Fc", "--enable-row-security", old.dsn if control else f"{old.dsn} user=backup"]
    dump = subprocess.check_output([where("bindir") / "pg_dump", *options])
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", new.dsn], input=dump, check=True)
    db = new.connect()
    after = answer(db, at)
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
