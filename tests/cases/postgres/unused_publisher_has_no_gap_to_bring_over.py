"""Right: a former subscriber that is reopened on docs/postgres.md's three conditions gives each
snapshot as it was shown, or refuses it (P5, P26).
Trigger: its publisher is a promoted standby that lacks a commit, and that has served only the
subscription since. So that has yet to write its gap, and the subscriber's gaps have "each row that
the publisher's has". In the control the publisher has read the clock once."""

import sys

from pg import REFUSAL, answer, databases, one, present
from pg_scenes import STAMPED, standby_that_misses_a_commit
from world import until, verdict

COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"
with databases() as (world, server):
    primary = server("a")
    standby, at, shown = standby_that_misses_a_commit(server, primary)
    primary.crash()
    standby.start()
    publisher = standby.promote()
    if "control" in sys.argv:
        present(publisher)
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db = server("c").connect()
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{standby.dsn}' PUBLICATION books")
    until(lambda: not one(db, COPYING) and one(db, STAMPED) == one(publisher, STAMPED), 30, "slow")
    db.execute("DROP SUBSCRIPTION books")
    for gap in publisher.execute("TABLE spanclock.gaps").fetchall():
        db.execute("INSERT INTO spanclock.gaps VALUES (%s, %s, %s)", gap)
    db.execute("CALL spanclock.reopen_last_promotion()")
    again, publishers = answer(db, at), answer(publisher, at)
verdict(
    again not in (shown, REFUSAL),
    f"the primary showed {shown}, the publisher gives {publishers}, and its subscriber {again}",
)
