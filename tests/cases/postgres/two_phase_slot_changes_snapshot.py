"""Right: once read_at has returned, the rows stamped at or below its time are final, also on a
former subscriber after its takeover (P5, P8).
Trigger: the subscription uses a slot that was made with two_phase, but doesn't name that option.
PostgreSQL then sends it prepared transactions all the same. The publisher dies after a PREPARE
TRANSACTION, and the subscriber takes over and gives a snapshot. Then the transaction is committed
there. In the control the subscription names two_phase."""

import sys

import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

control = sys.argv[1:] == ["control"]
PREPARED = "SELECT min(gid) FROM pg_prepared_xacts"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new = source.ledger(), target.connect()
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps")
    new.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    new.execute("CALL spanclock.use_scope('cluster')")
    old.execute("SELECT pg_create_logical_replication_slot('books', 'pgoutput', false, true)")
    new.execute(
        f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
            WITH (create_slot = false, copy_data = false, two_phase = {control})"""
    )
    old.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(new, "SELECT count(*) FROM entries"), 30, "no row")
    old.execute("BEGIN; INSERT INTO entries VALUES (20)")
    old.execute("CALL spanclock.commit_at(%s)", [one(old, "CALL spanclock.propose()")])
    old.execute("PREPARE TRANSACTION 'transfer'")
    until(lambda: one(new, PREPARED), 20, "nothing is prepared")
    source.crash()

    new.execute("ALTER SUBSCRIPTION books DISABLE")
    new.execute("ALTER SUBSCRIPTION books SET (slot_name = NONE)")
    new.execute("DROP SUBSCRIPTION books")
    commit = f"COMMIT PREPARED '{one(new, PREPARED)}'"
    new.execute("SET lock_timeout = '2s'")
    try:
        first = snapshot(new, at := present(new))
    except psycopg.Error as error:
        verdict(False, f"no snapshot was given: {error}")
    new.execute(commit)
    second = snapshot(new, at)
verdict(first != second, f"one time gave {first}, and then {second}")
