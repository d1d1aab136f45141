"""Right: a former subscriber's dump refuses the times of commits that it lacks (P5, P36).
Trigger: an earlier release dropped its subscription, at version 2 of the extension. A transaction
was then prepared on the publisher, and one with a higher stamp had arrived. In the control today's
library drops it."""

import sys

from pg import REFUSAL, answer, databases, one, snapshot
from pg_scenes import STAMPED, dump, fed_subscriber, prepare_entry, restore
from world import until, verdict

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    with target.earlier_library():
        publisher, db = fed_subscriber(source, target, version=2)
    at = prepare_entry(publisher, 20)
    publisher.execute("INSERT INTO entries VALUES (30)")
    until(lambda: one(db, STAMPED) == 2, 30, "no row")
    (target.connect() if "control" in sys.argv else db).execute("DROP SUBSCRIPTION books")
    publisher.execute("COMMIT PREPARED 'slow'")
    shown, again = snapshot(publisher, at), answer(restore(dump(target.dsn), server("c")), at)
verdict(again not in (shown, REFUSAL), f"the publisher showed {shown}, and the dump gives {again}")
