"""Right: reopen_last_promotion reopens the past of a former subscriber that has everything (P34).
Trigger: it was seeded from a dump, and read the clock before it subscribed. In the control it
didn't."""

import sys

from pg import answer, databases, one, present
from pg_scenes import STAMPED, commit_and_show, dump, restore
from world import until, verdict

with databases() as (world, server):
    publisher = (source := server("a")).ledger()
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    publisher.execute("SELECT pg_create_logical_replication_slot('books', 'pgoutput')")
    db = restore(dump(source.dsn), server("b", "wal_retrieve_retry_interval = 200ms"))
    at, shown = commit_and_show(publisher, 10)
    if sys.argv[1:] != ["control"]:
        present(db)
    db.execute(
        f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
            WITH (create_slot = false, copy_data = false)"""
    )
    until(lambda: one(db, STAMPED), 30, "no row")
    db.execute("DROP SUBSCRIPTION books")
    db.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(db, at)
verdict(again != shown, f"the publisher showed {shown}, and the reopened subscriber {again}")
