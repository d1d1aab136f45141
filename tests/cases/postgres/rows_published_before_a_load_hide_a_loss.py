"""Right: if a restored ledger has fewer rows than the original's, read_at refuses the whole past,
and reopen_last_promotion doesn't lift that (P5, P27).
Trigger: a subscription brings one row, and is then disabled for the load of a dump, whose one row
of that ledger is left out. In the control it is disabled before the row can come."""

import subprocess
import sys
import tempfile

from pg import REFUSAL, answer, databases, one, where
from pg_scenes import STAMPED, commit_and_show, dump
from world import until, verdict

with databases() as (world, server), tempfile.NamedTemporaryFile("w") as steps:
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    at, shown = commit_and_show(old := source.ledger(), 10)
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    archive, program = dump(source.dsn), where("bindir") / "pg_restore"
    subprocess.run([program, "-e", "-s", "-d", target.dsn], input=archive, check=True)
    new = target.connect()
    new.execute(f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
                    WITH (copy_data = false, enabled = {"control" not in sys.argv})""")
    old.execute("INSERT INTO entries VALUES (20)")
    until(lambda: "control" in sys.argv or one(new, STAMPED), 30, "no row")
    new.execute("ALTER SUBSCRIPTION books DISABLE")
    listed = subprocess.check_output([program, "-l"], input=archive).decode().splitlines()
    print(*[s for s in listed if "DATA public entries" not in s], sep="\n", file=steps, flush=True)
    load = [program, "-e", "-a", "-L", steps.name, "-d", target.dsn]
    subprocess.run(load, input=archive, check=True)
    new.execute("ALTER SUBSCRIPTION books ENABLE")
    until(lambda: one(new, STAMPED), 30, "no row")
    new.execute("DROP SUBSCRIPTION books")
    new.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(new, at)
verdict(again not in (shown, REFUSAL), f"the publisher showed {shown}, and its subscriber {again}")
