"""Right: discard_snapshots makes read_at refuse every earlier time (P24).
Trigger: a dump is restored on a host whose agent isn't running yet, and an old partition is dropped
there in the manual's way. With no clock the gap ends at the saved mark, which a restore leaves at
-1. So every old snapshot is given again, without those rows."""
import subprocess
import sys

import psycopg
from pg import databases, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger("(day int, amount int) PARTITION BY LIST (day)")
    db.execute(
        "CREATE TABLE old PARTITION OF entries FOR VALUES IN (1); CREATE TABLE new PARTITION OF"
        " entries DEFAULT"
    )
    db.execute("INSERT INTO entries VALUES (1, 10), (2, 20)")
    at = present(db)
    original = snapshot(db, at)
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", "-d", pg.dsn])

    def start_agent():
        world.host("h2", "east")
        until(lambda: world.now("h2"), 20, "no span")

    if control:
        start_agent()
    other = server("b", host="h2")
    subprocess.run([where("bindir") / "pg_restore", "-e", "-d", other.dsn], input=dump, check=True)
    db = other.connect()
    try:
        db.execute("CALL spanclock.discard_snapshots(); DROP TABLE old")
    except psycopg.Error as error:
        print("the discard was refused:", error.sqlstate)
    if not control:
        start_agent()
    try:
        again = snapshot(db, at)
    except psycopg.errors.SnapshotTooOld:
        again = "a refusal"
    gaps = db.execute("TABLE spanclock.gaps").fetchall()
verdict(
    again not in (original, "a refusal"),
    f"a snapshot that had given {original} gives {again} after the discard; gaps: {gaps}",
)
