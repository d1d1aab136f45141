"""Right: a former subscriber to the stamps refuses the times of commits that it lacks (P5, P36).
Trigger: an earlier release dropped its subscription, at version 2 of the extension. In the control
today's library does."""

import sys

from pg import REFUSAL, answer, databases
from pg_scenes import commit_and_show, fed_subscriber
from world import verdict

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    with target.earlier_library():
        publisher, db = fed_subscriber(source, target, version=2)
    (target.connect() if "control" in sys.argv else db).execute("DROP SUBSCRIPTION books")
    if "setval" in sys.argv:
        db.execute("SELECT setval('spanclock.txn_numbers', max(txn)) FROM spanclock.commits")
    at, shown = commit_and_show(publisher, 20)
    target.connect().execute("ALTER EXTENSION spanclock UPDATE")
    again = answer(target.connect(), at)
verdict(again not in (shown, REFUSAL), f"the publisher showed {shown}, and its subscriber {again}")
