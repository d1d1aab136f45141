"""Right: once its host reads rightly again, a database takes commits (P4, P10).
Trigger: all of the host's clocks jump five minutes forward, and a snapshot is given before the next
sync. In the control they don't jump."""

import sys

import psycopg
from pg import REFUSAL, answer, databases
from pg_scenes import snapshot_during_jump
from world import MS, World, verdict

JUMP = 0 if sys.argv[1:] == ["control"] else 300_000 * MS

with databases(hosts=("h1", "h2"), prepare=World.software_clocks) as (world, server):
    at, shown = snapshot_during_jump(world, db := server("a").ledger(), JUMP, sync_s=20)
    try:
        db.execute("INSERT INTO entries VALUES (10)")
    except psycopg.Error as error:
        verdict(True, f"after the sync, a commit fails with {error.sqlstate}")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"a snapshot of {shown} now gives {again}")
