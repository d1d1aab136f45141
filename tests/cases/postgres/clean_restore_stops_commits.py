"""Right: pg_restore --clean over a ledger is refused (P20), so the database goes on as before.
Trigger: that restore, with its default of going on after errors. Its DROPs and its COPY are
refused, but its setval is not, and takes spanclock.txn_numbers back. Commits then get numbers that
are in use, and fail with 23505."""
import subprocess
import sys

import psycopg
from pg import databases, one, where
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    db.execute("INSERT INTO entries VALUES (0)")
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", pg.dsn])
    writer = pg.connect()
    for _ in range(1000):
        writer.execute("INSERT INTO entries VALUES (1)")
    if not control:
        subprocess.run(
            [where("bindir") / "pg_restore", "--clean", "-d", pg.dsn],
            input=dump,
            stderr=subprocess.DEVNULL,
        )
    writer, failures = pg.connect(), []
    for _ in range(1000):
        try:
            writer.execute("INSERT INTO entries VALUES (2)")
        except psycopg.Error as error:
            failures.append(f"{error.sqlstate} {str(error).splitlines()[0]}")
    scopes = one(db, "SELECT count(*) FROM spanclock.timescale")
verdict(
    bool(failures),
    (
        f"{len(failures)} of the next 1000 commits failed {failures[:1]}; spanclock.timescale has"
        f" {scopes} rows"
    ),
)
