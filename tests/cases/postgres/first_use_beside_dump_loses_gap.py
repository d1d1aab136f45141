"""Right: a promoted standby refuses the times at which the old primary may have shown more, and so
does its restored dump (P26, P27).
Trigger: it first uses the clock while pg_dump is copying spanclock.gaps. To hold the dump there,
an empty ledger that it leaves out is rewritten and locked. The control uses the clock afterwards.
"""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
HELD = """SELECT count(*) FROM pg_stat_activity
          WHERE wait_event_type = 'Lock' AND query LIKE 'COPY%spanclock.gaps%'"""

with databases() as (world, server):
    primary, target = server("a"), server("c")
    old = primary.ledger()
    old.execute("CREATE TABLE spare (amount int); CALL spanclock.make_ledger('spare')")
    old.execute("INSERT INTO entries VALUES (1)")
    standby = server("b", copy_of=primary)
    standby.crash()
    old.execute("INSERT INTO entries VALUES (2)")
    shown = snapshot(old, at := present(old))
    primary.crash()
    standby.start()
    db, exporter, locker = standby.connect(), standby.connect(), standby.connect()
    db.execute("SELECT pg_promote()")

    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    begun = one(exporter, "SELECT pg_export_snapshot()")
    locker.execute("VACUUM FULL spare")
    locker.execute("BEGIN; LOCK spare")
    command = [where("bindir") / "pg_dump", "--snapshot", begun, "-T", "spare", standby.dsn]
    dump = subprocess.Popen(command, stdout=subprocess.PIPE)
    until(lambda: one(db, HELD), 20, "the dump is not held")
    if not control:
        db.execute("INSERT INTO entries VALUES (3)")
    locker.rollback()
    text = dump.communicate()[0]
    if dump.returncode != 0:
        verdict(True, "the dump failed")
    restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
    subprocess.run(restore, input=text, stdout=subprocess.DEVNULL, check=True)
    try:
        again = snapshot(target.connect(), at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the restored dump refuses that time")
verdict(again != shown, f"the old primary showed {shown}, and the restored dump {again}")
