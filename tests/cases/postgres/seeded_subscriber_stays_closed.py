"""Right: reopen_last_promotion reopens the past of a former subscriber that has all rows, stamps
and gaps (docs/postgres.md, Replication).
Trigger: the subscriber was seeded from a dump of its slot's snapshot, and a commit followed that
snapshot before pg_dump ended. In the control the commit follows the dump."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    source, target = server("a"), server("b")
    old, new = source.ledger(), target.connect()
    old.execute("INSERT INTO entries VALUES (10)")
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps")
    holder = psycopg.connect(source.dsn, replication="database", autocommit=True)
    made = holder.pgconn.exec_(b"CREATE_REPLICATION_SLOT books LOGICAL pgoutput")
    if not control:
        old.execute("INSERT INTO entries VALUES (20)")
    text = subprocess.check_output(
        [where("bindir") / "pg_dump", "--snapshot", made.get_value(0, 2).decode(), source.dsn]
    )
    holder.close()
    if control:
        old.execute("INSERT INTO entries VALUES (20)")
    restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
    subprocess.run(restore, input=text, capture_output=True, check=True)
    new.execute(
        f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
            WITH (create_slot = false, copy_data = false)"""
    )
    old.execute("INSERT INTO entries VALUES (30)")
    shown = snapshot(old, at := present(old))
    until(lambda: one(new, "SELECT count(*) FROM entries") == 3, 20, "no rows")
    new.execute("DROP SUBSCRIPTION books")
    new.execute("CALL spanclock.reopen_last_promotion()")
    try:
        answer = snapshot(new, at)
    except psycopg.errors.SnapshotTooOld as error:
        answer = error.diag.message_primary
verdict(answer != shown, f"the publisher showed {shown}; after reopening: {answer}")
