"""Right: a reopened subscriber gives each snapshot as it was shown, or refuses it (P5, P26).
Trigger: its publisher fails over to a standby that lacks a commit and has not used the clock, and
ALTER SUBSCRIPTION ... CONNECTION follows it. In the control the standby has read the clock."""

import sys

from pg import REFUSAL, answer, databases, one, present
from pg_scenes import STAMPED, commit_and_show, fed_subscriber
from world import until, verdict

with databases() as (world, server):
    primary = server("a")
    old, db = fed_subscriber(primary, server("c", "wal_retrieve_retry_interval = 200ms"))
    db.execute("ALTER SUBSCRIPTION books DISABLE")
    until(lambda: not one(db, "SELECT count(pid) FROM pg_stat_subscription"), 30, "still running")
    (standby := server("b", copy_of=primary)).crash()
    at, shown = commit_and_show(old, 20)
    primary.crash()
    follow = f"ALTER SUBSCRIPTION books CONNECTION '{standby.dsn}'"
    if is_early := "early" in sys.argv and "control" not in sys.argv:
        db.execute(follow)
    standby.start()
    publisher = standby.promote()
    if "control" in sys.argv:
        present(publisher)
    if not is_early:
        db.execute(follow)
    until(lambda: one(db, STAMPED) == one(publisher, STAMPED), 30, "the rows differ")
    db.execute("ALTER SUBSCRIPTION books SET (slot_name = NONE); DROP SUBSCRIPTION books")
    for gap in publisher.execute("TABLE spanclock.gaps").fetchall():
        db.execute("INSERT INTO spanclock.gaps VALUES (%s, %s, %s)", gap)
    db.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the primary showed {shown}, and the subscriber {again}")
