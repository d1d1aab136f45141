"""Right: a restored dump gives each snapshot as the original did, or refuses it (P5, P27, P31).
Trigger: a ledger has a BEFORE INSERT trigger that changes the row, and its dump is restored with
--schema-only and then --data-only. In the control it is restored in one go."""

import subprocess
import sys

from pg import REFUSAL, answer, databases, where
from pg_scenes import commit_and_show, dump
from world import verdict

with databases() as (world, server):
    original, copy = server("a"), server("b")
    db = original.connect()
    db.execute("""CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster');
        CREATE TABLE entries (amount int); CALL spanclock.make_ledger('entries');
        CREATE FUNCTION fee() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NEW.amount := NEW.amount - 1; RETURN NEW; END';
        CREATE TRIGGER fee BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION fee()""")
    at, shown = commit_and_show(db, 10)
    archive = dump(original.dsn)
    for part in [[]] if sys.argv[1:] == ["control"] else [["--schema-only"], ["--data-only"]]:
        restore = [where("bindir") / "pg_restore", "-e", "-d", copy.dsn, *part]
        if subprocess.run(restore, input=archive).returncode != 0:
            verdict(False, "the restore is refused")
    again = answer(copy.connect(), at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the restored one {again}")
