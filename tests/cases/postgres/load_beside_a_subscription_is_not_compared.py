"""Right: if a restored ledger has fewer or more rows than the original's, read_at refuses the whole
past, and reopen_last_promotion doesn't lift that (P5, P27).
Trigger: a seed is subscribed, with the subscription disabled, and its ledger's rows are then loaded
a second time. In the control they are loaded once."""

import subprocess
import sys

from pg import REFUSAL, answer, databases, where
from pg_scenes import commit_and_show, dump, restore
from world import verdict

with databases() as (world, server):
    source, target = server("a"), server("b")
    at, shown = commit_and_show(old := source.ledger(), 10)
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    new = restore(archive := dump(source.dsn), target)
    new.execute(f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
                    WITH (copy_data = false, enabled = false)""")
    if "control" not in sys.argv:
        again = [where("bindir") / "pg_restore", "-a", "-t", "entries", "-d", target.dsn]
        subprocess.run(again, input=archive)
    new.execute("ALTER SUBSCRIPTION books ENABLE")
    new.execute("DROP SUBSCRIPTION books")
    new.execute("CALL spanclock.reopen_last_promotion()")
    given = answer(new, at)
verdict(given not in (shown, REFUSAL), f"the publisher showed {shown}, and its subscriber {given}")
