"""Right: if a restored ledger has fewer rows than the original's, read_at refuses the whole past
(docs/postgres.md, Restoring), and reopen_last_promotion doesn't lift that (P5, P27).
Trigger: a seed lacks a partition's one row. Subscribing warns that it "refuses the past". The
publisher then sends one row, and the takeover compares again. In the control it sends two."""

import subprocess
import sys
import tempfile

from pg import REFUSAL, answer, databases, one, where
from pg_scenes import commit_and_show, dump
from world import until, verdict

STAMPS = "SELECT count(*) FROM spanclock.commits"
with databases() as (world, server), tempfile.NamedTemporaryFile("w") as steps:
    source, target = server("a"), server("b")
    old = source.ledger("(amount int) PARTITION BY RANGE (amount)")
    old.execute("""CREATE TABLE small PARTITION OF entries FOR VALUES FROM (0) TO (15);
        CREATE TABLE large PARTITION OF entries FOR VALUES FROM (15) TO (99);
        CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps""")
    commit_and_show(old, 10)
    at, shown = commit_and_show(old, 20)
    archive, program = dump(source.dsn), where("bindir") / "pg_restore"
    listed = subprocess.check_output([program, "-l"], input=archive).decode().splitlines()
    print(*[s for s in listed if "DATA public small" not in s], sep="\n", file=steps, flush=True)
    subprocess.run([program, "-e", "-L", steps.name, "-d", target.dsn], input=archive, check=True)
    new = target.connect()
    new.add_notice_handler(lambda note: print(note.severity, note.message_primary))
    new.execute(f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
                    WITH (copy_data = false)""")
    for amount in [30, 40][: 1 + ("control" in sys.argv)]:
        old.execute(f"INSERT INTO entries VALUES ({amount})")
    until(lambda: one(new, STAMPS) == one(old, STAMPS), 20, "no rows")
    new.execute("DROP SUBSCRIPTION books")
    new.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(new, at)
verdict(again not in (shown, REFUSAL), f"the publisher showed {shown}, and its subscriber {again}")
