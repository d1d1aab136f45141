"""Right: a standby replays whatever its primary has committed, with the same settings. Renaming a
ledger's schema only conflicts with its queries (docs/postgres.md, Restoring).
Trigger: a schema whose ledgers have more partitions than the lock table has room is renamed.
The servers have max_connections = 20, so that 8,000 do. With the argument `defaults` they have
100, and there are 16,000. In the control the tables are no ledgers."""

import subprocess
import sys

import psycopg
from pg import databases, one
from world import until, verdict

control, defaults = "control" in sys.argv, "defaults" in sys.argv
SETTINGS = "max_prepared_transactions = 0", f"max_connections = {100 if defaults else 20}"
LOGGED = "log_min_messages = warning", "logging_collector = on", "fsync = off"
RENAMED = "SELECT count(*) FROM pg_namespace WHERE nspname = 'archive'"

with databases() as (world, server):
    primary = server("a", *SETTINGS, "fsync = off")
    db = primary.ledger()
    db.execute("CREATE SCHEMA trading")
    for book in range(160 if defaults else 80):
        name = f"trading.book{book}"
        db.execute(f"CREATE TABLE {name} (amount int, day int) PARTITION BY LIST (day)")
        part = "CREATE TABLE {0}_{1} PARTITION OF {0} FOR VALUES IN ({1})"
        db.execute(";".join(part.format(name, day) for day in range(100)))
        if not control:
            db.execute(f"CALL spanclock.make_ledger('{name}')")
    standby = server("b", *SETTINGS, *LOGGED, copy_of=primary)
    db.execute("ALTER SCHEMA trading RENAME TO archive")

    def has_replayed() -> bool:
        try:
            with standby.connect() as copy:
                return bool(one(copy, RENAMED))
        except psycopg.OperationalError:
            return False

    until(lambda: standby.process.poll() is not None or has_replayed(), 20, "no replay")
    ends = [standby.process.poll()]
    if ends[0] is not None:
        standby.process = subprocess.Popen([standby.program, "-D", standby.data], **standby.user)
        until(lambda: standby.process.poll() is not None or has_replayed(), 20)
        ends.append(standby.process.poll())
    for log in sorted((standby.data / "log").iterdir()):
        print(*[line[:160] for line in log.read_text().splitlines() if "FATAL:  out" in line][:1])
verdict(ends[0] is not None, f"the standby's exit codes, at the rename and after a restart: {ends}")
