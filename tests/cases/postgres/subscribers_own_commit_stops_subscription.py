"""Right: a subscriber to spanclock.commits goes on getting its publisher's commits (P25), and each
transaction gets a number of its own (P2).
Trigger: the subscriber makes a few stamped commits of its own, having set txn_numbers far above its
publisher's, as was enough in 0.3.0. The control makes none."""

import sys

from pg import databases, one
from world import until, verdict

with databases() as (world, server):
    source = server("a")
    old, db = source.ledger(), server("b", "wal_retrieve_retry_interval = 200ms").connect()
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    db.execute("SELECT setval('spanclock.txn_numbers', 1000000000000)")
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute("CREATE TABLE notes (note text); CALL spanclock.make_ledger('notes')")
    old.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    old.execute("INSERT INTO entries VALUES (0)")
    until(lambda: one(db, COPYING) == 0, 20, "no copy")
    for _ in range(0 if sys.argv[1:] == ["control"] else 10):
        db.execute("INSERT INTO notes VALUES ('checked')")
    for n in range(1000):
        old.execute("INSERT INTO entries VALUES (%s)", [n])
    ROWS = "SELECT count(*) FROM entries"
    ERRORS = "SELECT apply_error_count FROM pg_stat_subscription_stats"
    until(lambda: one(db, ROWS) == 1001 or one(db, ERRORS) >= 3, 30, "the subscriber is slow")
    rows, errors = one(db, ROWS), one(db, ERRORS)
verdict(rows < 1001, f"the subscriber has {rows} of 1001 rows, after {errors} errors")
