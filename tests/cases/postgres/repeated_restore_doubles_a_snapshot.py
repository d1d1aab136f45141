"""Right: a restored database gives the original's snapshots, or refuses them (P5, P27, P31).
Trigger: a restore's input breaks off after the ledger's rows, and the operator runs it again, with
psql's defaults. In the control it breaks off before those rows."""

import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import verdict

cut = b"COPY public.entries" if sys.argv[1:] == ["control"] else b"COPY spanclock."

with databases() as (world, server):
    old, new = server("a"), server("b")
    db = old.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    before = snapshot(db, at := present(db))
    dump = subprocess.check_output([where("bindir") / "pg_dump", old.dsn])
    for text in dump[: dump.index(cut)], dump:
        psql = [where("bindir") / "psql", "-Xq", new.dsn]
        subprocess.run(psql, input=text, stdout=subprocess.DEVNULL, check=True)
    try:
        after = snapshot(new.connect(), at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the restored database refuses")
verdict(after != before, f"the original gave {before}, and the restored database {after}")
