"""Right: while a database that a dump seeds subscribes to the stamps, only a stamp of its own ends
its restore (docs/postgres.md, Restoring).
Trigger: it is seeded in the usual order for large databases: --section=pre-data, the subscription's
first copy, and then --section=post-data. A health check reads the clock before that last step.
In the control it does so afterwards."""

import subprocess
import sys

from pg import databases, one, present, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
READY = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"

with databases() as (world, server):
    source, target = server("a"), server("b", "wal_retrieve_retry_interval = 200ms")
    old, new = source.ledger(), target.connect()
    old.execute("INSERT INTO entries VALUES (10)")
    old.execute(
        "CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.timescale"
    )

    def restore(section: str) -> str:
        dump = [where("bindir") / "pg_dump", "--no-publications", "--section", section, source.dsn]
        load = [where("bindir") / "psql", "-q", target.dsn]
        text = subprocess.check_output(dump)
        return subprocess.run(load, input=text, capture_output=True, check=True).stderr.decode()

    restore("pre-data")
    new.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    until(lambda: one(new, READY), 20, "no first copy")
    if not control:
        present(new)
    errors = restore("post-data")
    present(new)
    old.execute("INSERT INTO entries VALUES (20)")
    fed = until(lambda: one(new, "SELECT count(*) = 2 FROM entries"), 10)
    guarded = one(new, "SELECT spanclock.is_in_ledger('entries')")
verdict(not (fed and guarded), f"fed: {fed}; a ledger: {guarded}; post-data said: {errors[:90]!r}")
