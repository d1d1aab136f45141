"""Right: a dump that ends without error restores to a database that can be used, and that gives
the snapshots from before the dump (P5, P27).
Trigger: pg_dump begins while a transaction loads an empty partition in the way that PostgreSQL's
manual advises, with TRUNCATE and COPY FREEZE. In the control the COPY has no FREEZE."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

option = "" if sys.argv[1:] == ["control"] else "(FREEZE)"

with databases() as (world, server):
    source, target = server("a"), server("b")
    db = source.ledger("(amount int, day int) PARTITION BY LIST (day)")
    db.execute(
        """CREATE TABLE monday PARTITION OF entries FOR VALUES IN (1);
           CREATE TABLE tuesday PARTITION OF entries FOR VALUES IN (2);
           INSERT INTO entries VALUES (10, 1)"""
    )
    before = snapshot(db, at := present(db))
    db.execute("BEGIN; TRUNCATE tuesday")
    with db.cursor().copy(f"COPY tuesday (amount, day) FROM STDIN {option}") as load:
        load.write_row((20, 2))
    dump = subprocess.Popen([where("bindir") / "pg_dump", source.dsn], stdout=subprocess.PIPE)
    until(lambda: one(db, "SELECT count(*) FROM pg_locks WHERE NOT granted"), 20, "no wait")
    db.execute("COMMIT")
    text, after = dump.communicate()[0], before
    if dump.returncode == 0:
        restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
        subprocess.run(restore, input=text, stdout=subprocess.DEVNULL, check=True)
        try:
            after = snapshot(target.connect(), at)
        except psycopg.Error as error:
            after = error.diag.message_primary
verdict(after != before, f"pg_dump gave {dump.returncode}. Before: {before}; restored: {after}")
