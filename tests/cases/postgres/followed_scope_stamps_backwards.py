"""Right: of two commits in turn, the first has the lower stamp (P3), also across a change of scope,
which holds up commits until the new time is past every stamp (P13).
Trigger: a subscriber follows its publisher's scope (P37), and has a ledger of its own. Both move to
a cluster that is 3 s behind, and the publisher calls use_scope. In the control the subscriber does
too."""

import sys
import time

import psycopg
from pg import databases, one, snapshot
from world import MS, World, until, verdict

control = sys.argv[1:] == ["control"]
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
SCALE = "SELECT id FROM spanclock.timescale"
STAMP = "SELECT stamp_ns FROM entries JOIN spanclock.commits USING (txn) WHERE amount = %s"

with databases(prepare=World.software_clocks) as (world, server):
    world.init({"s9": "east"}, at="behind")
    world.jump("s9", wall=-3000 * MS)
    world.start("s9")
    world.host("h9", "east", at="behind")
    until(
        lambda: (span := world.now("h9")) and world.now("h1")[0] - span[1] > 2000 * MS,
        20,
        "no cluster that is behind",
    )
    source, db = server("a"), server("b", "wal_retrieve_retry_interval = 200ms").connect()
    publisher = source.ledger()
    publisher.execute("INSERT INTO entries VALUES (1)")
    publisher.execute("CREATE PUBLICATION books FOR TABLE spanclock.timescale")
    db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int)")
    db.execute("CALL spanclock.make_ledger('entries')")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(db, READY), 30, "no first copy")
    time.sleep(3)
    db.execute("INSERT INTO entries VALUES (10)")
    for moving in publisher, db:
        moving.execute(f"ALTER SYSTEM SET spanclock.page = '{world.shm}/h9.page'")
        moving.execute("SELECT pg_reload_conf()")
        until(lambda: "h9" in one(moving, "SHOW spanclock.page"), 5, "no reload")
    publisher.execute("CALL spanclock.use_scope('cluster')")
    until(lambda: one(db, SCALE) == one(publisher, SCALE), 10)
    if control:
        db.execute("CALL spanclock.use_scope('cluster')")
    try:
        db.execute("INSERT INTO entries VALUES (20)")
    except psycopg.Error as error:
        verdict(False, f"refused with {error.sqlstate}")
    first, second = one(db, STAMP, 10), one(db, STAMP, 20)
    rows = snapshot(db, second)
verdict(
    second <= first,
    f"the second stamp is {(second - first) / MS:+.1f} ms from the first; its snapshot: {rows}",
)
