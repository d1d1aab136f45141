"""Right: a snapshot is the same on a copy of the server's folder, or it is refused (P5).
Trigger: last night's base backup is from before ALTER EXTENSION UPDATE. The original is updated,
goes on, and is lost. The backup is started as it is and updated at once.
In the control the update comes before the backup."""

import sys

from pg import REFUSAL, answer, databases, present, snapshot
from world import verdict

UPDATE = "ALTER EXTENSION spanclock UPDATE"
with databases() as (world, server):
    original = server("a")
    db = original.connect()
    db.execute("CREATE EXTENSION spanclock VERSION '3'; CREATE TABLE entries (amount int)")
    db.execute("CALL spanclock.use_scope('cluster'); CALL spanclock.make_ledger('entries')")
    db.execute("INSERT INTO entries VALUES (10)")
    if sys.argv[1:] == ["control"]:
        db.execute(UPDATE)
    backup = server("b", copy_of=original)
    backup.crash()
    db.execute(UPDATE)
    db.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(db, at := present(db))
    original.crash()
    (backup.data / "standby.signal").unlink()
    backup.start()
    db = backup.connect()
    db.execute(f"{UPDATE}; CALL spanclock.reopen_old_past()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the copy {again}")
