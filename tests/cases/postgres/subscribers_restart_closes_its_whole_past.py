"""Right: a restart's gap begins about a second before the server went down, and
`reopen_last_promotion` reopens a former subscriber's past (docs/postgres.md).
Trigger: a subscriber to the stamps, which has had no reason to use the clock, is restarted. It
later takes over. Nothing has raised its closed time.
`control`: the subscriber is not restarted."""

import sys
import time

from pg import answer, databases, one, present, snapshot
from world import until, verdict

with databases() as (world, start):
    first, second = start("publisher"), start("subscriber")
    old, new = first.ledger(), second.connect()
    new.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int)")
    new.execute("CALL spanclock.make_ledger('entries')")
    old.execute("INSERT INTO entries VALUES (1)")
    shown = snapshot(old, at := present(old))
    old.execute("CREATE PUBLICATION everything FOR ALL TABLES")
    new.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{first.dsn}' PUBLICATION everything")
    behind = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    until(lambda: not one(new, behind), 30, "the subscriber doesn't catch up")
    time.sleep(10)
    if sys.argv[1:] != ["control"]:
        second.stop()
        second.start()
        new = second.connect()
    new.execute("DROP SUBSCRIPTION copy")
    new.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(new, at)
    begins = [row[0] for row in new.execute("SELECT after_ns FROM spanclock.gaps")]
verdict(
    again != shown,
    f"10 s before the restart the publisher showed {shown}, and the subscriber gives {again};"
    f" its gaps begin at {begins}",
)
