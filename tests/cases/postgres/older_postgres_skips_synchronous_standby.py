"""Right: read_at waits until the synchronous standby has the snapshot (P6), so that lacks nothing
that a snapshot showed (P26).
Trigger: the server is PostgreSQL 15.12 or older, which the package's dependencies allow. Its
standby stalls, and it dies. In the control it is this machine's PostgreSQL.
$OLD_PG_CONFIG names the pg_config of the older server."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pg
import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

if sys.argv[1:] != ["control"]:
    older = Path(os.environ["OLD_PG_CONFIG"])
    until(older.exists, 0.1, "no older PostgreSQL")
    # The extension goes into a private copy. The programs have their folder's name built in.
    copy = tempfile.TemporaryDirectory(prefix="case-")
    os.chmod(copy.name, 0o755)
    for folder in "bin", "lib", "share":
        shutil.copytree(older.parents[1] / folder, Path(copy.name, folder), symlinks=True)
    config = Path(copy.name, "bin/pg_config")
    pg.where = lambda what: Path(subprocess.check_output([config, "--" + what], text=True).strip())
    built_in = bytes(pg.where("sharedir").parent)
    for program in map(config.with_name, ("pg_config", "initdb", "postgres")):
        moved = copy.name.encode().ljust(len(built_in), b"/")
        program.write_bytes(program.read_bytes().replace(built_in, moved))
    shutil.copy("build/postgres/spanclock.so", pg.where("pkglibdir"))
    for file in Path("postgres").glob("spanclock*"):
        shutil.copy(file, pg.where("sharedir") / "extension")
SYNCHRONOUS = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"

with databases() as (world, server):
    primary = server("a", "synchronous_commit = local", "synchronous_standby_names = '*'")
    db = primary.ledger()
    version = one(db, "SHOW server_version")
    db.execute("INSERT INTO entries VALUES (10)")
    standby = server("b", "synchronous_standby_names = ''", copy_of=primary)
    until(lambda: one(db, SYNCHRONOUS), 20, "no synchronous standby")
    receiver = one(standby.connect(), "SELECT pid FROM pg_stat_wal_receiver")
    os.kill(receiver, signal.SIGSTOP)
    try:
        db.execute("INSERT INTO entries VALUES (20); SET statement_timeout = '2s'")
        shown = snapshot(db, at := present(db))
        primary.crash()
    except psycopg.errors.QueryCanceled:
        verdict(False, f"on {version}, read_at waits for the synchronous standby")
    finally:
        os.kill(receiver, signal.SIGKILL)  # what was on its way is lost
        standby.crash()
    standby.start()
    db = standby.connect()
    db.execute("SELECT pg_promote()")
    db.execute("CALL spanclock.reopen_last_promotion()")
    again = snapshot(db, at)
verdict(again != shown, f"on {version}, read_at showed {shown}, and the promoted standby {again}")
