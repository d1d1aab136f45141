"""Right: a commit whose wait is cancelled is rolled back and can be tried again (P10), and a ledger
that a publication feeds gets the publisher's rows (P25).
Trigger: a trigger on the subscriber uses a temporary table, and the subscriber's PostgreSQL is
restarted cleanly, as by pg_ctl restart, while rows arrive. The clock never refuses, and its
half-width is 15 ms. In the control the subscriber's table is no ledger."""

import signal
import sys

from pg import installed, one
from world import World, until, verdict

control = sys.argv[1:] == ["control"]
ROWS = 300
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
LAST = "SELECT coalesce(max(amount), 0) FROM entries"
TRIGGER = """
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  CREATE TEMPORARY TABLE IF NOT EXISTS seen (amount int);
  INSERT INTO seen SELECT NEW.amount FROM pg_sleep(0.005);  -- so that the control is busy too
  RETURN NULL;
END $$;
CREATE TRIGGER note AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION note();
ALTER TABLE entries ENABLE ALWAYS TRIGGER note"""

with World(relayed=True) as world, installed(world) as server:
    world.init({"s1": "east"})
    world.start("s1")
    world.delays[world.number("h1"), world.number("s1")] = 30
    world.host("h1", "east")
    until(lambda: world.now("h1"), 20, "no span")
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    publisher, db = source.connect(), target.connect() if control else target.ledger()
    for side in publisher, db:
        side.execute("CREATE TABLE IF NOT EXISTS entries (amount int)")
    db.execute(TRIGGER)
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(db, READY), 30, "no subscription")
    publisher.execute("SET synchronous_commit = off")
    for amount in range(1, ROWS + 1):
        publisher.execute("INSERT INTO entries VALUES (%s)", [amount])
    for _ in range(6):
        last = one(db, LAST)
        until(lambda: one(db, LAST) > last + 1, 20, "no rows arrive")
        target.process.send_signal(signal.SIGINT)
        target.process.wait()
        target.start()
        db = target.connect()
    until(lambda: one(db, LAST) == ROWS, 60, "the subscription did not catch up")
    lost = sorted({*range(1, ROWS + 1)} - {*one(db, "SELECT array_agg(amount) FROM entries")})
verdict(lost, f"after six clean restarts, the subscriber lacks the rows {lost}")
