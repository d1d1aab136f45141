"""Right: a dump that has the ledgers, the stamps, the scope and the gaps answers for its past
(P27).
Trigger: a backup job that was written for 0.5.0 names its tables with -t, spanclock.gaps among
them. In the control it also names spanclock.manifest, which no manual mentions."""

import subprocess
import sys

from pg import answer, databases, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]
OWN = ["commits", "gaps", "timescale", "txn_numbers", *["manifest"] * control]

with databases() as (world, server):
    old, new = server("a"), server("b")
    db = old.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    before = snapshot(db, at := present(db))
    tables = ["-tentries", *(f"-tspanclock.{name}" for name in OWN)]
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", *tables, old.dsn])
    db = new.connect()
    db.execute("CREATE EXTENSION spanclock")
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", new.dsn], input=dump, check=True)
    after = answer(db, at)
verdict(after != before, f"the original gave {before}, and the restored database: {after}")
