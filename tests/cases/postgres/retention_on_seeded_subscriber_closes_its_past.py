"""Right: discard_snapshots gives up only earlier times (P24), and reopen_last_promotion reopens the
past of a former subscriber that has everything (P34).
Trigger: a subscriber that was seeded from a dump drops an old partition under discard_snapshots, as
its publisher does. Later it takes over. In the control both discard, but keep the partition."""

import sys

from pg import answer, databases, one
from pg_scenes import STAMPED, commit_and_show, dump, restore
from world import until, verdict

DROP = "" if sys.argv[1:] == ["control"] else "DROP TABLE p1;"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    publisher = source.ledger("(amount int) PARTITION BY LIST (amount)")
    for n in 1, 2:
        publisher.execute(f"CREATE TABLE p{n} PARTITION OF entries FOR VALUES IN ({n})")
    publisher.execute("INSERT INTO entries VALUES (1), (1), (2)")
    db = restore(dump(source.dsn), target)
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db.execute(
        f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
            WITH (copy_data = false)"""
    )
    for each in publisher, db:
        each.execute(f"BEGIN; CALL spanclock.discard_snapshots(); {DROP} COMMIT")
    at, shown = commit_and_show(publisher, 2)
    until(lambda: one(db, STAMPED) == len(shown), 30, "no row")
    db.execute("DROP SUBSCRIPTION books")
    db.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(db, at)
verdict(again != shown, f"the publisher showed {shown}, and the reopened subscriber {again}")
