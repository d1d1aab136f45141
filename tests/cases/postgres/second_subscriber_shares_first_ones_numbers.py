"""Right: once a stamp has arrived, a subscriber's own transactions get numbers far above its
publisher's, so that it goes on getting the publisher's commits (P2, P25).
Trigger: a publishes to b, and b to c. Each has had a stamp when c makes commits of its own. Then b
takes over from a. In the control c makes none."""

import sys

import psycopg
from pg import Server, databases, one
from world import until, verdict

COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'"
ROWS = "SELECT count(*) FROM entries"
ERRORS = "SELECT apply_error_count FROM pg_stat_subscription_stats"
PUBLISH = "CREATE PUBLICATION books FOR TABLE entries, spanclock.commits"


def subscribe(target: Server, source: Server) -> psycopg.Connection:
    db = target.connect()
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(db, COPYING) == 0 and one(db, ROWS) == 1, 20, "no copy")
    return db


with databases() as (world, server):
    a, b, c = (server(name, "wal_retrieve_retry_interval = 200ms") for name in "abc")
    first = a.ledger()
    first.execute("INSERT INTO entries VALUES (0)")
    first.execute(PUBLISH)
    second = subscribe(b, a)
    second.execute(PUBLISH)
    third = subscribe(c, b)
    third.execute("CREATE TABLE notes (note text); CALL spanclock.make_ledger('notes')")
    for _ in range(0 if sys.argv[1:] == ["control"] else 100):
        third.execute("INSERT INTO notes VALUES ('checked')")
    second.execute("DROP SUBSCRIPTION books")
    for n in range(300):
        second.execute("INSERT INTO entries VALUES (%s, spanclock.txn())", [n])
    until(lambda: one(third, ROWS) == 301 or one(third, ERRORS) >= 3, 30, "the subscriber is slow")
    rows, errors = one(third, ROWS), one(third, ERRORS)
verdict(rows < 301, f"the last subscriber has {rows} of 301 rows, after {errors} errors")
