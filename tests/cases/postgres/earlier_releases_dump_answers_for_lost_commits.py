"""Right: a restored dump refuses the times of the commits that it lacks (P5, P31).
Trigger: an earlier release made the dump, while no commit was under way. In the control the
database is still at version 3, but today's library makes the dump."""

import sys

from pg import REFUSAL, answer, databases
from pg_scenes import commit_and_show, dump, restore
from world import verdict

with databases() as (world, server):
    old, new = server("a"), server("b")
    with old.earlier_library():
        commit_and_show(db := old.ledger(version=3), 10)
        archive = dump(old.dsn)
    if sys.argv[1:] == ["control"]:
        archive = dump(old.dsn)
    at, shown = commit_and_show(db, 20)
    (db := restore(archive, new)).execute("CALL spanclock.reopen_old_past()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the dump gives {again}")
