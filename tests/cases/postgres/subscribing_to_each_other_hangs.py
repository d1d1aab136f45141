"""Right: two servers that subscribe to each other's stamps at the same moment both commit.
Trigger: each asks the other about its gaps as it commits, and each answer waits for that commit.
A lock lines the two questions up. In the control one server subscribes after the other."""

import sys
from concurrent.futures import ThreadPoolExecutor, wait

from pg import databases, one
from world import until, verdict

ASKED = """SELECT count(*) FROM pg_locks
           WHERE relation = 'spanclock.instance'::regclass AND NOT granted"""

with databases() as (world, server), ThreadPoolExecutor() as pool:
    servers = server("a"), server("b")
    sessions, gates = [pg.ledger() for pg in servers], [pg.connect() for pg in servers]
    for db, gate in zip(sessions, gates):
        db.execute("CREATE PUBLICATION stamps FOR TABLE spanclock.commits")
        if "control" not in sys.argv:
            gate.execute("BEGIN; LOCK spanclock.instance")
    commits = []
    for db, other, gate in zip(sessions, servers[::-1], gates[::-1]):
        subscribe = f"""CREATE SUBSCRIPTION stamps CONNECTION '{other.dsn}' PUBLICATION stamps
                        WITH (create_slot = false, enabled = false, slot_name = NONE)"""
        commits.append(pool.submit(db.execute, subscribe))
        until(lambda: commits[-1].done() or one(gate, ASKED), 30, "no question")
    for gate in gates:
        gate.rollback()
    hanging = len(wait(commits, 30).not_done)
    for db, commit in zip(sessions, commits):
        db.cancel() if hanging else commit.result()
verdict(hanging > 0, f"{hanging} of 2 commits hang")
