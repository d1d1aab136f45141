"""Right: a restored dump refuses the times of the commits that it lacks (P5, P31).
Trigger: the extension is at version 2. During the dump one transaction is prepared, and another
with a higher stamp has committed. In the control it is at version 3."""

import sys

from pg import REFUSAL, answer, databases, one, snapshot
from pg_scenes import dump, restore
from world import verdict

with databases() as (world, server):
    db = (old := server("a")).ledger(version=3 if sys.argv[1:] == ["control"] else 2)
    db.execute("BEGIN; INSERT INTO entries VALUES (10)")
    at = one(db, "CALL spanclock.propose()")
    db.execute(f"CALL spanclock.commit_at({at}); PREPARE TRANSACTION 'slow'")
    db.execute("INSERT INTO entries VALUES (20)")
    archive = dump(old.dsn)
    db.execute("COMMIT PREPARED 'slow'")
    shown, again = snapshot(db, at), answer(restore(archive, server("b")), at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the dump gives {again}")
