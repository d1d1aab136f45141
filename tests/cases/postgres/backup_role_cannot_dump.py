"""Right: a role that may read all data can dump a database with ledgers (P27), as it could before
the update to version 3.
Trigger: the database's new functions are not given to PUBLIC by default, as hardening guides
advise. In the control they are."""
import subprocess
import sys

from pg import databases, where
from world import verdict

with databases() as (world, server):
    pg = server("a")
    db = pg.connect()
    db.execute(
        """CREATE EXTENSION spanclock VERSION '2'; CALL spanclock.use_scope('cluster');
           CREATE TABLE entries (amount int); CALL spanclock.make_ledger('entries');
           CREATE USER backup IN ROLE pg_read_all_data"""
    )
    if sys.argv[1:] != ["control"]:
        db.execute("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
    dump = [where("bindir") / "pg_dump", pg.dsn.replace("user=postgres", "user=backup")]
    if subprocess.run(dump, capture_output=True).returncode != 0:
        sys.exit(2)
    db.execute("ALTER EXTENSION spanclock UPDATE")
    done = subprocess.run(dump, capture_output=True, text=True)
verdict(done.returncode != 0, f"after the update pg_dump exits {done.returncode}: {done.stderr}")
