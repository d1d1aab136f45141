"""Right: a whole dump restores into a new database (P29), with its snapshots (P5).
Trigger: a materialized view calls read_at, and the dump is restored in one transaction. In the
control each command has its own."""

import subprocess
import sys

from pg import answer, databases, where
from pg_scenes import commit_and_show, dump
from world import verdict

OPTION = "--exit-on-error" if sys.argv[1:] == ["control"] else "--single-transaction"

with databases() as (world, server):
    old, new = server("a"), server("b")
    at, shown = commit_and_show(db := old.ledger(), 10)
    db.execute("""CREATE FUNCTION total(OUT amount bigint) LANGUAGE plpgsql AS $$
        DECLARE at_ns bigint;
        BEGIN
          CALL spanclock.read_at(at_ns);
          amount := sum(e.amount) FROM public.entries e JOIN spanclock.commits USING (txn)
                    WHERE stamp_ns <= at_ns;
        END $$;
        CREATE MATERIALIZED VIEW totals AS SELECT total()""")
    done = subprocess.run(
        [where("bindir") / "pg_restore", OPTION, "-d", new.dsn],
        input=dump(old.dsn),
        capture_output=True,
    )
    error = done.stderr.decode().partition("\n")[0]
    again = error if done.returncode else answer(new.connect(), at)
verdict(again != shown, f"the original gave {shown}, and the restore: {again}")
