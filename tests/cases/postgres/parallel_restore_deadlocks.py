"""Right: a dump restores into a new database (P27), also in parallel, as it does without the
extension.
Trigger: pg_restore -j of a ledger with two levels of partitions. Each CREATE TRIGGER makes the
guard lock all the partitions below, which pg_restore doesn't know of, and in no fixed order. Two
workers deadlock, and the restore exits 1. It is a race: up to 150 tries."""
import subprocess
import sys
import time

from pg import databases, where
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a", "fsync = off", "deadlock_timeout = 200ms")
    db = pg.ledger()
    db.execute(
        """CREATE TABLE accounts (account int PRIMARY KEY);
            INSERT INTO accounts SELECT generate_series(0, 9);
                  CREATE TABLE days (day int, account int REFERENCES accounts, amount int)
                      PARTITION BY LIST (day);
                  CREATE INDEX ON days (amount); CREATE INDEX ON days (account)"""
    )
    if not control:
        db.execute("CALL spanclock.make_ledger('days')")
    for day in range(6):
        db.execute(
            f"CREATE TABLE d{day} PARTITION OF days FOR VALUES IN ({day}) PARTITION BY HASH"
            " (account)"
        )
        for rest in range(3):
            db.execute(
                f"CREATE TABLE d{day}_{rest} PARTITION OF d{day} FOR VALUES WITH (MODULUS 3,"
                f" REMAINDER {rest})"
            )
        db.execute(
            f"INSERT INTO days SELECT {day}, n % 10, n FROM generate_series(1,"
            f" {3000 * (day + 1)}) n"
        )
    dump, dsn = world.dir / "dump", pg.dsn.replace("dbname=postgres", "dbname=copy")
    subprocess.run([where("bindir") / "pg_dump", "-Fc", "-d", pg.dsn, "-f", dump], check=True)
    end, tries, errors = time.monotonic() + 70, 0, ""
    while tries < 150 and time.monotonic() < end and not errors:
        tries += 1
        db.execute("CREATE DATABASE copy")
        restore = subprocess.run(
            [where("bindir") / "pg_restore", "-j", str(2 + tries % 7), "-d", dsn, dump],
            capture_output=True,
            text=True,
        )
        errors = restore.stderr if restore.returncode else ""
        db.execute("DROP DATABASE copy")
verdict(
    bool(errors),
    (
        f"restore {tries} failed: {errors.splitlines()[0]}"
        if errors
        else f"{tries} parallel restores succeeded"
    ),
)
