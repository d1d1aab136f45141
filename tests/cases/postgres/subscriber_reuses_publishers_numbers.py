"""Right: each transaction gets a number of its own, and its commit succeeds (P2).
Trigger: a database that has chosen its scope subscribes to spanclock.commits. Later the
subscription is dropped, txn_numbers is set as PostgreSQL's manual says to set sequences, and the
database takes writes. In the control it chooses its scope only after that."""
import sys

import psycopg
from pg import databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
SCOPE = "CALL spanclock.use_scope('cluster')"

with databases() as (world, server):
    source, db = server("a"), server("b").connect()
    old = source.ledger()
    old.execute("CREATE PUBLICATION stamps FOR TABLE spanclock.commits")
    db.execute("CREATE EXTENSION spanclock")
    if not control:
        db.execute(SCOPE)
    for n in range(300):
        old.execute("INSERT INTO entries VALUES (%s)", [n])
    db.execute(f"CREATE SUBSCRIPTION stamps CONNECTION '{source.dsn}' PUBLICATION stamps")
    until(lambda: one(db, "SELECT count(*) FROM spanclock.commits") >= 300, 30, "no copy")
    db.execute("DROP SUBSCRIPTION stamps")
    db.execute("SELECT setval('spanclock.txn_numbers', max(txn) + 1000) FROM spanclock.commits")
    db.execute(SCOPE)
    failures = []
    for sql in [
        "CREATE TABLE events (amount int, txn bigint DEFAULT spanclock.txn())",
        *100 * ["INSERT INTO events VALUES (1)"],
    ]:
        try:
            db.execute(sql)
        except psycopg.Error as error:
            failures.append(error.diag.message_primary)
verdict(bool(failures), f"{len(failures)} of 100 commits failed: {set(failures)}")
