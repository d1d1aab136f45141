"""Right: a whole dump restores into a new database (P29), with its snapshots (P5). Or else the
definition that would stop that is refused.
Trigger: the schema reads the clock. One ledger has a CHECK that an event's time is not in the
future. Another database has a materialized view that notes when it was refreshed, and is restored
in one transaction. In the control both use PostgreSQL's own clock."""

import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]
NOW = "extract(epoch FROM clock_timestamp()) * 1e9" if control else "(spanclock.now()).latest_ns"
WAYS = {
    "check": (f"ALTER TABLE entries ADD CHECK (event_ns <= {NOW})", []),
    "view": (
        f"CREATE MATERIALIZED VIEW totals AS SELECT sum(amount), {NOW} AS as_of_ns FROM entries",
        ["--single-transaction"],
    ),
}

with databases() as (world, server):
    wrong = []
    for name, (definition, flags) in WAYS.items():
        old, new = server(name), server(name + "2")
        db = old.ledger("(amount int, event_ns bigint)")
        db.execute("INSERT INTO entries VALUES (10, 1), (20, 2)")
        try:
            db.execute(definition)
        except psycopg.Error as error:
            print(f"{name}: refused with {error.sqlstate}")
            continue
        shown = snapshot(db, at := present(db))
        dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", old.dsn])
        done = subprocess.run(
            [where("bindir") / "pg_restore", *flags, "-d", new.dsn], input=dump, capture_output=True
        )
        try:
            again = snapshot(new.connect(), at)
        except psycopg.Error as error:
            again = error.diag.message_primary
        said = done.stderr.decode().partition("\n")[0]
        print(f"{name}: {shown} became {again}; pg_restore exits {done.returncode}. {said}")
        wrong += [name] * (done.returncode != 0 or again != shown)
verdict(wrong, f"not restored: {wrong}")
