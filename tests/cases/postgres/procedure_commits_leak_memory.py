"""Right: "Insert and commit as usual" (docs/postgres.md), also in a procedure that commits in a
loop, as batch jobs and pollers do. Its memory stays level, as it does for any other table.
Trigger: the table is a ledger. Each stamped commit then leaves about 2 kB in the procedure's
memory context: 2 GB for a million commits. The control writes to a plain table."""
import re
import sys
from pathlib import Path

from pg import databases
from world import verdict

COMMITS = 30000
TABLE = "plain" if "control" in sys.argv else "entries"
with databases() as (world, server):
    db = server("a", "fsync = off").ledger()
    db.execute("CREATE TABLE plain (amount int)")

    def own_bytes_after(commits: int) -> int:
        db.execute(
            f"DO $$ BEGIN FOR n IN 1..{commits} LOOP INSERT INTO {TABLE} VALUES (n); COMMIT;"
            " END LOOP; CREATE TEMP TABLE used AS"
            " SELECT sum(total_bytes) FROM pg_backend_memory_contexts; END $$"
        )
        used = db.execute("TABLE used").fetchone()[0]
        db.execute("DROP TABLE used")
        return int(used)

    first = own_bytes_after(100)
    grown = own_bytes_after(COMMITS) - first
    status = Path(f"/proc/{db.info.backend_pid}/status").read_text()
    peak = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
    verdict(grown > 200 * COMMITS, f"{grown // COMMITS} bytes kept for each commit; peak {peak} MB")
