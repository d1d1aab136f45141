"""Right: if a restore ran a trigger that changed a ledger's rows, read_at refuses the whole past
(docs/postgres.md, Restoring), and reopen_last_promotion doesn't lift that (P5, P27).
Trigger: the restore seeds a subscriber, and the publisher sends one more row before the takeover.
In the control it sends none."""

import subprocess
import sys

from pg import REFUSAL, answer, databases, one, where
from pg_scenes import STAMPED, commit_and_show, dump
from world import until, verdict

with databases() as (world, server):
    source, target = server("a"), server("b")
    old = source.ledger()
    old.execute("""CREATE FUNCTION fee() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NEW.amount := NEW.amount - 1; RETURN NEW; END';
        CREATE TRIGGER fee BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION fee();
        CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps""")
    at, shown = commit_and_show(old, 10)
    archive = dump(source.dsn)
    for part in "--schema-only", "--data-only":
        restore = [where("bindir") / "pg_restore", "-e", "-d", target.dsn, part]
        subprocess.run(restore, input=archive, check=True)
    new, warnings = target.connect(), []
    new.add_notice_handler(lambda note: warnings.extend([1] * (note.severity == "WARNING")))
    new.execute(f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
                    WITH (copy_data = false)""")
    if sys.argv[1:] != ["control"]:
        old.execute("INSERT INTO entries VALUES (20)")
    until(lambda: one(new, STAMPED) == one(old, STAMPED), 20, "no rows")
    new.execute("DROP SUBSCRIPTION books")
    new.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(new, at)
verdict(
    again not in (shown, REFUSAL),
    f"the publisher showed {shown}, and its subscriber {again}, after {len(warnings)} warnings",
)
