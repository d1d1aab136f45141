"""Right: read_at waits for a transaction that has proposed, and delays no commit (docs/postgres.md,
Read a snapshot). Renames work as usual (P23).
Trigger: a two-phase transaction writes to a ledger and renames its schema. A read_at comes between
its proposal and its PREPARE TRANSACTION. In the control it doesn't rename."""

import sys
import threading

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    primary = server("a")
    db, reader, watcher = primary.ledger(), primary.connect(), primary.connect()
    errors: list[str] = []

    def run(session: psycopg.Connection, *statements: str) -> None:
        try:
            for statement in statements:
                session.execute(statement)
        except psycopg.errors.DeadlockDetected:
            errors.append(statement)

    db.execute("BEGIN; INSERT INTO entries VALUES (10)")
    if not control:
        db.execute("ALTER SCHEMA public RENAME TO books")
    db.execute("CALL spanclock.commit_at(%s)", [one(db, "CALL spanclock.propose()")])
    read = threading.Thread(target=run, args=(reader, "CALL spanclock.read_at()"))
    read.start()
    until(lambda: one(watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted"), 20, "no wait")
    run(db, "PREPARE TRANSACTION 'move'", "COMMIT PREPARED 'move'")
    read.join()
verdict(bool(errors), f"failed with a deadlock: {errors}")
