"""Right: after a recovery to a point in time, read_at refuses the times at which the old primary
may have shown more (P26), so that a finished snapshot never changes (P5).
Trigger: a server that was once promoted goes through pg_upgrade with the extension at version 2,
and the extension is updated afterwards. It is backed up, used, and then recovered from that backup.
In the control the update comes before pg_upgrade."""

import shutil
import subprocess
import sys
from pathlib import Path

import pg
import psycopg
import world as toolkit


def stop(server):
    server.process.send_signal(2)
    server.process.wait()


control = sys.argv[1:] == ["control"]
with pg.databases() as (world, server):
    old = server("first")
    old.connect().execute(
        """CREATE EXTENSION spanclock VERSION '2'; CREATE TABLE entries (amount int);
           CALL spanclock.use_scope('cluster'); CALL spanclock.make_ledger('entries');
           INSERT INTO entries VALUES (10)"""
    )
    first, old = old, server("old", copy_of=old)
    stop(first)
    old.connect().execute("SELECT pg_promote()")
    if control:
        old.connect().execute("ALTER EXTENSION spanclock UPDATE")
    pg.present(old.connect())
    new = server("new")
    stop(old)
    stop(new)
    programs = Path(new.program).parent
    for program in pg.where("bindir").iterdir():
        if not (programs / program.name).exists():
            shutil.copy(program, programs)
    upgrade = subprocess.run(
        [programs / "pg_upgrade", "-N", "-b", programs, "-d", old.data, "-D", new.data],
        **{**new.user, "cwd": new.data.parent, "stdout": subprocess.PIPE},
    )
    if upgrade.returncode != 0:
        print("could not set the scene:", upgrade.stdout.decode()[-500:])
        sys.exit(2)
    new.start()
    new.connect().execute("ALTER EXTENSION spanclock UPDATE; CALL spanclock.reopen_old_past()")

    backup = server("backup", copy_of=new)
    stop(backup)
    db = new.connect()
    db.execute("INSERT INTO entries VALUES (20)")
    at = pg.present(db)
    shown = pg.snapshot(db, at)
    stop(new)

    (backup.data / "standby.signal").rename(backup.data / "recovery.signal")
    with open(backup.data / "postgresql.conf", "a") as file:
        print("restore_command = 'false'", file=file)
    backup.start()
    db = backup.connect()
    toolkit.until(lambda: not pg.one(db, "SELECT pg_is_in_recovery()"), 20, "no recovery")
    try:
        again = pg.snapshot(db, at)
    except psycopg.errors.SnapshotTooOld:
        again = "a refusal"
toolkit.verdict(
    again not in (shown, "a refusal"), f"one snapshot gave {shown}, and after recovery {again}"
)
