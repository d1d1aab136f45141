"""Right: if a restore ran a trigger that changed a ledger's rows, read_at refuses the whole past
(docs/postgres.md, Restoring), and reopen_last_promotion doesn't lift that (P5, P27).
Trigger: a seed subscribes for its live ledger, with no warning, and gets the schema of a closed one
afterwards, before its first use. In the control it subscribes last."""

import subprocess
import sys

from pg import REFUSAL, databases, present, where
from pg_scenes import dump
from psycopg.errors import SnapshotTooOld
from world import verdict


def closed_books(db, at):
    try:
        db.execute("CALL spanclock.read_at(%s)", [at])
    except SnapshotTooOld:
        return REFUSAL
    stamped = "SELECT amount FROM old.books JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"
    return [row[0] for row in db.execute(stamped, [at])]


def restore(*options):
    program = [where("bindir") / "pg_restore", "-e", "-d", target.dsn, *options]
    subprocess.run(program, input=archive, check=True)


def subscribe():
    new.execute(f"""CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books
                    WITH (copy_data = false)""")


with databases() as (world, server):
    source, target = server("a"), server("b")
    old = source.ledger()
    old.execute("""CREATE SCHEMA old; CREATE TABLE old.books (amount int);
        CALL spanclock.make_ledger('old.books');
        CREATE FUNCTION fee() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NEW.amount := NEW.amount - 1; RETURN NEW; END';
        CREATE TRIGGER fee BEFORE INSERT ON old.books FOR EACH ROW EXECUTE FUNCTION fee();
        CREATE PUBLICATION books FOR TABLE entries, spanclock.commits, spanclock.gaps""")
    old.execute("INSERT INTO old.books VALUES (10)")
    shown = closed_books(old, at := present(old))
    archive, new = dump(source.dsn), target.connect()
    new.add_notice_handler(lambda note: print(note.severity, note.message_primary))
    restore("-N", "old")
    if "control" not in sys.argv:
        subscribe()
    restore("-n", "old", "--schema-only")
    restore("-n", "old", "--data-only")
    if "control" in sys.argv:
        subscribe()
    new.execute("DROP SUBSCRIPTION books")
    new.execute("CALL spanclock.reopen_last_promotion()")
    again = closed_books(new, at)
verdict(again not in (shown, REFUSAL), f"the publisher showed {shown}, and its subscriber {again}")
