"""Right: once the extension has been dropped (P22), a database's owner can dump and restore it.
Trigger: the owner is no superuser, and restores with --create. In the control a superuser first
resets spanclock.was_dropped."""

import subprocess
import sys

import psycopg
from pg import databases, present, where
from world import verdict

with databases() as (world, server):
    old, new = server("a"), server("b")
    for each in old, new:
        each.connect().execute("CREATE USER app CREATEDB")
    old.connect().execute("CREATE DATABASE books OWNER app")
    db = psycopg.connect(dsn := f"{old.dsn} dbname=books", autocommit=True)
    db.execute("CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster')")
    present(db)
    db.execute("CALL spanclock.discard_snapshots(); DROP EXTENSION spanclock")
    db.execute("DROP SCHEMA IF EXISTS spanclock")
    if sys.argv[1:] == ["control"]:
        db.execute("ALTER DATABASE books RESET ALL")
    dump = subprocess.check_output([where("bindir") / "pg_dump", "-Fc", f"{dsn} user=app"])
    restore = [where("bindir") / "pg_restore", "-e", "--create", "-d", f"{new.dsn} user=app"]
    done = subprocess.run(restore, input=dump, capture_output=True)
verdict(done.returncode != 0, f"pg_restore exits {done.returncode}: {done.stderr.splitlines()[:1]}")
