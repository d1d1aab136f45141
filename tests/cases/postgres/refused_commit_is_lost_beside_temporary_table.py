"""Right: a commit that the clock refuses is rolled back and can be tried again (P10), and a ledger
that a publication feeds gets the publisher's rows (P25).
Trigger: the subscription has the default options, and a trigger on the subscriber uses a temporary
table. While the subscriber's agent is down for a second, its wall clock steps by 1 ms, so reads are
refused. In the control it doesn't step."""

import sys
import time

from pg import databases, one, present, snapshot
from world import MS, World, until, verdict

control = sys.argv[1:] == ["control"]
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
HAS = "SELECT count(*) FROM entries WHERE amount = %s"
TRIGGER = """
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  CREATE TEMPORARY TABLE IF NOT EXISTS seen (amount int) ON COMMIT DELETE ROWS;
  INSERT INTO seen VALUES (NEW.amount);
  RETURN NULL;
END $$;
CREATE TRIGGER note AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION note();
ALTER TABLE entries ENABLE ALWAYS TRIGGER note"""

with databases(hosts=("h1", "h2"), prepare=World.software_clocks) as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms", host="h2")
    publisher, db = source.ledger(), target.ledger()
    db.execute(TRIGGER)
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries (amount)")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(db, READY), 30, "no subscription")
    publisher.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(db, HAS, 10), 30, "no first row")
    world.kill("h2")
    time.sleep(0.5)
    if not control:
        world.jump("h2", wall=MS)
    publisher.execute("INSERT INTO entries VALUES (20)")
    time.sleep(0.5)
    world.host("h2", "east")
    until(lambda: world.now("h2"), 20, "no span")
    publisher.execute("INSERT INTO entries VALUES (30)")
    until(lambda: one(db, HAS, 30), 30, "the subscription did not go on")
    at = present(db)
    published, fed = snapshot(publisher, at), snapshot(db, at)
verdict(fed != published, f"the publisher has {published}, and the subscriber {fed}")
