"""Right: a restored dump refuses the times of the commits that it lacks (P5, P31).
Trigger: the extension is at version 2. During the dump one transaction is prepared, and another
with a higher stamp has committed. In the control it is at version 3."""

import sys

from pg import REFUSAL, answer, databases, snapshot
from pg_scenes import dump, prepare_entry, restore
from world import verdict

with databases() as (world, server):
    db = (old := server("a")).ledger(version=3 if sys.argv[1:] == ["control"] else 2)
    at = prepare_entry(db, 10)
    db.execute("INSERT INTO entries VALUES (20)")
    archive = dump(old.dsn)
    db.execute("COMMIT PREPARED 'slow'")
    shown, again = snapshot(db, at), answer(restore(archive, server("b")), at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the dump gives {again}")
