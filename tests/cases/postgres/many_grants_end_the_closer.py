"""Right: a restart's gap begins about a second before the server went down, also in an idle
database (docs/postgres.md, "Restarts").
Trigger: 1,000 roles have been granted CONNECT on the database, so that PostgreSQL keeps its list of
rights in pg_database's TOAST table. The control has the same roles, and grants to ten."""

import sys
import time

from pg import databases
from pg_scenes import judge_idle_gap

ROLES = [f"tenant{n}" for n in range(1000)]
with databases() as (world, start):
    server = start("a", "log_min_messages = warning", "logging_collector = on")
    db = server.ledger()
    db.execute("; ".join(f"CREATE ROLE {role} LOGIN" for role in ROLES))
    granted = ROLES[:10] if "control" in sys.argv else ROLES
    db.execute(f"GRANT CONNECT ON DATABASE postgres TO {', '.join(granted)}")
    time.sleep(2)
    for log in server.data.glob("log/*"):
        print(*(line for line in log.read_text().splitlines() if "pg_class" in line), sep="\n")
    judge_idle_gap(world, server, db)
