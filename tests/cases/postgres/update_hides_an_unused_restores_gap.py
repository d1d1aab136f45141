"""Right: a restored dump refuses the times of the commits that it lacks, also after the update's
two reopening calls (P5, P28, P31).
Trigger: an earlier release made the dump, which has no gap at its end. It is restored at version 4,
and updated before its first use. In the control it uses the clock before the update."""

import sys

from pg import REFUSAL, answer, databases, present
from pg_scenes import commit_and_show, dump, restore
from world import verdict

with databases() as (world, server):
    old, new = server("a"), server("b")
    with old.earlier_library():
        commit_and_show(db := old.ledger(version=3), 10)
        archive = dump(old.dsn)
    at, shown = commit_and_show(db, 20)
    new.connect().execute("CREATE EXTENSION spanclock VERSION '4'")
    db = restore(archive, new)
    if "control" in sys.argv:
        present(db)
    new.stop(), new.start()
    db = new.connect()
    db.execute("ALTER EXTENSION spanclock UPDATE")
    db.execute("CALL spanclock.reopen_last_restart(); CALL spanclock.reopen_old_past()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the dump gives {again}")
