"""Right: a logical subscriber gets every row of a published table (P14, P21).
Trigger: the table is attached to a ledger, or made one, between the snapshot of the subscriber's
first copy and its lock. Two other transactions, for which the snapshot waits, arrange that."""
import sys

from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
CHANGES = {
    "loose": """UPDATE loose SET txn = spanclock.txn();
                ALTER TABLE entries ATTACH PARTITION loose DEFAULT""",
    "plain": "CALL spanclock.make_ledger('plain')",
}
HOLDS_UP = "SELECT count(*) FROM pg_stat_activity WHERE %s = ANY (pg_blocking_pids(pid))"
COPIED = "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel"

with databases() as (world, server):
    source, copy, rows = server("a"), server("b").connect(), {}
    db, watcher = source.ledger("(amount int) PARTITION BY LIST (amount)"), source.connect()
    db.execute(
        """CREATE TABLE plain AS SELECT generate_series(1, 1000) AS amount;
           CREATE TABLE loose (LIKE entries, PRIMARY KEY (amount));
           INSERT INTO loose SELECT amount, spanclock.txn() FROM plain"""
    )

    def await_wait_for(holder):
        until(lambda: one(watcher, HOLDS_UP, holder.info.backend_pid), 40, "nobody waits")

    for table, change in CHANGES.items():
        db.execute(f"CREATE PUBLICATION {table} FOR TABLE {table} (amount)")
        copy.execute(f"CREATE TABLE {table} (amount int PRIMARY KEY)")
        copy.execute(
            f"""CREATE SUBSCRIPTION {table} CONNECTION '{source.dsn}' PUBLICATION {table}
                WITH (enabled = false)"""
        )
        if control:
            db.execute(change)
        first, second = source.connect(), source.connect()
        first.execute("BEGIN; SELECT pg_current_xact_id()")
        copy.execute(f"ALTER SUBSCRIPTION {table} ENABLE")
        await_wait_for(first)
        second.execute("BEGIN; SELECT pg_current_xact_id()")
        first.commit()
        await_wait_for(second)
        if not control:
            db.execute("BEGIN;" + change)
        second.commit()
        if not control:
            await_wait_for(db)
            db.commit()
        until(lambda: one(copy, COPIED), 40, "no first copy")
        rows[table] = one(copy, f"SELECT count(*) FROM {table}")
verdict(set(rows.values()) != {1000}, f"of 1000 rows each, the subscriber has {rows}")
