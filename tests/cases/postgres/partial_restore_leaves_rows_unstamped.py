"""Right: each committed row of a ledger has its own transaction's stamp (P2), and a ledger whose
stamps didn't come along is refused (P20).
Trigger: `pg_dump -t entries` (or -n public) is restored into a new database that has the extension,
and use_scope is called afterwards. Nothing fails. The rows are in no snapshot, and then turn up one
by one under the stamps of unrelated commits."""
import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    for amount in 10, 20, 30:
        db.execute("INSERT INTO entries VALUES (%s)", [amount])
    db.execute("CREATE DATABASE copy")
    dsn = pg.dsn.replace("dbname=postgres", "dbname=copy")
    new = psycopg.connect(dsn, autocommit=True)
    new.execute("CREATE EXTENSION spanclock")
    dump = subprocess.check_output(
        [where("bindir") / "pg_dump", "-Fc", "-d", pg.dsn, *([] if control else ["-t", "entries"])]
    )
    if subprocess.run([where("bindir") / "pg_restore", "-e", "-d", dsn], input=dump).returncode:
        verdict(False, "the restore was refused")
    try:
        new.execute("CALL spanclock.use_scope('cluster')")
        first = snapshot(new, present(new))
        new.execute("INSERT INTO entries VALUES (1)")
        second = snapshot(new, present(new))
    except psycopg.Error as error:
        verdict(False, f"the database was refused: {error.sqlstate}")
verdict(
    (first, second) != ([10, 20, 30], [1, 10, 20, 30]),
    (
        f"the ledger holds [10, 20, 30]; a snapshot of now gave {first}, and after inserting 1 it"
        f" gave {second}"
    ),
)
