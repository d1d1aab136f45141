"""Right: a restored dump refuses the times whose commits it lacks (P31), and a former subscriber
that has all of its publisher's rows, stamps and gaps may be reopened (P34).
Trigger: a database is restored after a loss. Before it uses the clock, it subscribes to the stamps
of an unrelated database, to take over that one's table. In the control it reads the clock first."""

import sys

from pg import REFUSAL, answer, databases, one, present
from pg_scenes import commit_and_show, dump, restore
from world import until, verdict

READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
ORDERS = "CREATE TABLE orders (amount int); CALL spanclock.make_ledger('orders')"

with databases() as (world, server):
    lost, new, other = server("a"), server("b", "wal_retrieve_retry_interval = 200ms"), server("c")
    db, publisher = lost.ledger(), other.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    archive = dump(lost.dsn)
    at, shown = commit_and_show(db, 20)
    lost.crash()
    db = restore(archive, new)
    if sys.argv[1:] == ["control"]:
        present(db)
    publisher.execute(f"{ORDERS}; INSERT INTO orders VALUES (1)")
    publisher.execute("CREATE PUBLICATION shop FOR TABLE orders, spanclock.commits, spanclock.gaps")
    db.execute(ORDERS)
    db.execute(f"CREATE SUBSCRIPTION shop CONNECTION '{other.dsn}' PUBLICATION shop")
    until(lambda: one(db, READY), 30, "no first copy")
    db.execute("DROP SUBSCRIPTION shop")
    db.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the restored one {again}")
