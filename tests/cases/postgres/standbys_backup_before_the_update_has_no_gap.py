"""Right: a base backup of version 3 that is updated before it is used gets a copy's gap (P5).
Trigger: the backup was taken from a standby soon after a failover, before that standby's next
restartpoint, so its label names the old timeline. In the control a restartpoint comes first."""

import sys

from pg import REFUSAL, answer, databases, one
from pg_scenes import STAMPED, commit_and_show
from world import until, verdict

with databases() as (world, server):
    first = server("a", "wal_retrieve_retry_interval = 200ms", "wal_keep_size = 200")
    commit_and_show(first.ledger(version=3), 10)
    second = server("b", copy_of=first)
    standby = server("c", copy_of=second)
    # Dirty pages make the checkpoint after the promotion take its usual minutes.
    first.connect().execute("CREATE TABLE other AS SELECT generate_series(1, 200000)")
    until(lambda: one(second.connect(), "SELECT to_regclass('other')"), 30, "no table")
    first.crash()
    with second.earlier_library():  # today's gives no snapshots under version 3 after a promotion
        commit_and_show(db := second.promote(), 20)
    if sys.argv[1:] == ["control"]:
        db.execute("CHECKPOINT")
    commit_and_show(db, 30)
    until(lambda: one(standby.connect(), STAMPED) == 3, 30, "the standby does not follow")
    backup = server("d", copy_of=standby)
    backup.crash()
    at, shown = commit_and_show(db, 40)
    second.crash(), standby.crash()
    (backup.data / "standby.signal").unlink()
    backup.start()
    print((backup.data / "backup_label.old").read_text().splitlines()[-1])
    db = backup.connect()
    db.execute("ALTER EXTENSION spanclock UPDATE; CALL spanclock.reopen_old_past()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the copy {again}")
