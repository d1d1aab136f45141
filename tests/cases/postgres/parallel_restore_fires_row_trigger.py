"""Right: a restored dump gives each snapshot as the original did, or refuses it (P5, P27, P31).
Trigger: a partitioned ledger has a BEFORE INSERT trigger that fills a column, and its dump is
restored with `pg_restore -j 8`. That may make the trigger before it has filled the partitions. In
the control the restore has one job."""

import subprocess
import sys

import psycopg
from pg import REFUSAL, databases, present, where
from pg_scenes import dump
from world import verdict

JOBS = "1" if sys.argv[1:] == ["control"] else "8"
ROWS = """SELECT amount, booked_at FROM entries JOIN spanclock.commits USING (txn)
          WHERE stamp_ns <= %s ORDER BY 1"""
BOOK = """CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.booked_at := now(); RETURN NEW; END';
          CREATE TRIGGER book BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION book()"""


def rows(db, at):
    try:
        db.execute("CALL spanclock.read_at(%s)", [at])
    except psycopg.errors.SnapshotTooOld:
        return REFUSAL
    return db.execute(ROWS, [at]).fetchall()


with databases() as (world, server):
    original = server("a", "fsync = off")
    db = original.ledger("(amount int, booked_at timestamptz) PARTITION BY RANGE (amount)")
    for n in range(4):
        db.execute(f"CREATE TABLE p{n} PARTITION OF entries FOR VALUES FROM ({n}0) TO ({n + 1}0)")
    db.execute(BOOK)
    db.execute("INSERT INTO entries SELECT generate_series(0, 39)")
    shown = rows(db, at := present(db))
    (archive := world.dir / "dump").write_bytes(dump(original.dsn))
    changed = []
    for n in range(30):
        db.execute(f"CREATE DATABASE copy{n} TEMPLATE template0")
        dsn = f"{original.dsn} dbname=copy{n}"
        restore = [where("bindir") / "pg_restore", "-e", "-j", JOBS, "-d", dsn, archive]
        if subprocess.call(restore) != 0:
            continue
        with psycopg.connect(dsn, autocommit=True) as copy:
            if (again := rows(copy, at)) not in (shown, REFUSAL):
                changed.append(len(set(again) - set(shown)))
verdict(bool(changed), f"of 30 restores, {len(changed)} exit 0 and change a snapshot: {changed}")
