"""Right: `read_at` answers for a time that is past.
Trigger: a stamped transaction was prepared before that time, and nobody resolves it. In the
control it is committed."""

import sys

import psycopg
from pg import databases, one, present, snapshot
from world import verdict

with databases() as (_, server):
    primary = server("primary")
    db, writer = primary.ledger(), primary.connect()
    writer.execute("BEGIN; INSERT INTO entries VALUES (10)")
    writer.execute("CALL spanclock.commit_at(%s)", [one(writer, "CALL spanclock.propose()")])
    writer.execute("PREPARE TRANSACTION 'transfer'")
    if sys.argv[1:] == ["control"]:
        writer.execute("COMMIT PREPARED 'transfer'")
    db.execute("SET lock_timeout = '3s'")
    try:
        verdict(False, f"the snapshot is {snapshot(db, present(db))}")
    except psycopg.errors.LockNotAvailable:
        verdict(True, "read_at was still waiting after 3 s")
