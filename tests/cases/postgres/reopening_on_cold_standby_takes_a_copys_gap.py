"""Right: reopen_last_promotion fails if the gap also covers a return to a backup (P34).
Trigger: a lost primary's backup is started, and gets a synchronous standby before it uses the
clock. That is made by copying the stopped server's folder. In the control pg_basebackup does it."""

import contextlib
import shutil
import subprocess
import sys

import psycopg
from pg import REFUSAL, answer, databases, one
from pg_scenes import commit_and_show
from world import until, verdict


def copy_stopped(source, target):
    source.stop(), target.stop()
    settings = (target.data / "postgresql.conf").read_text()
    shutil.rmtree(target.data)
    subprocess.run(["cp", "-a", source.data, target.data], check=True)
    (target.data / "postgresql.conf").write_text(f"{settings}primary_conninfo = '{source.dsn}'\n")
    (target.data / "postgresql.auto.conf").write_text("")
    source.start()


with databases() as (world, server):
    original, backup = server("a"), server("b", "synchronous_standby_names = '*'")
    if "labelled" in sys.argv:
        (original := server("first", copy_of=original)).promote()
    commit_and_show(original.ledger(), 10)
    copy_stopped(original, backup)
    at, shown = commit_and_show(original.connect(), 20)
    original.crash()
    backup.start()
    if "control" in sys.argv:
        standby = server("c", "synchronous_standby_names = ''", copy_of=backup)
    else:
        copy_stopped(backup, standby := server("c"))
        (standby.data / "standby.signal").touch()
        standby.start()
    db = backup.connect()
    synchronous = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"
    until(lambda: one(db, synchronous), 30, "no standby")
    backup.crash()
    db = standby.promote()
    with contextlib.suppress(psycopg.DatabaseError):
        db.execute("CALL spanclock.reopen_last_promotion()")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"the original showed {shown}, and the standby {again}")
