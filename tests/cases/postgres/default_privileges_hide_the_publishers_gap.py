"""Right: if the publisher has not used the clock since it was promoted, subscribing adds a gap
(docs/postgres.md, Replication), so the reopened subscriber gives no other snapshot (P5, P26).
Trigger: default privileges there give PUBLIC no routines, and the subscription logs in as no
superuser. The control has the usual defaults."""

import sys

from pg import REFUSAL, answer, databases, one
from pg_scenes import STAMPED, standby_that_misses_a_commit
from world import until, verdict

COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"
with databases() as (world, server):
    primary = server("a")
    if "control" not in sys.argv:
        primary.connect().execute("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON ROUTINES FROM PUBLIC")
    standby, at, shown = standby_that_misses_a_commit(server, primary)
    primary.crash()
    standby.start()
    publisher = standby.promote()
    publisher.execute("CREATE USER feeder REPLICATION IN ROLE pg_read_all_data")
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db = server("c").connect()
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
    db.execute("CALL spanclock.use_scope('cluster')")
    dsn = f"{standby.dsn} user=feeder"
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{dsn}' PUBLICATION books")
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
