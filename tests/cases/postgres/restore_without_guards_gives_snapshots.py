"""Right: a snapshot that read_at has given stays as it is (P5, P20), and the first use notices a
restore that broke off (P30).
Trigger: `pg_restore -e` stops at an index, after all rows and before the ledger's triggers, because
the server lacks its tablespace. In the control it has that."""

import contextlib
import subprocess
import sys

import psycopg
from pg import REFUSAL, answer, databases, where
from pg_scenes import commit_and_show, dump
from world import verdict

with databases() as (world, server):
    original, copy = (server(name, "allow_in_place_tablespaces = on") for name in "ab")
    for owner in [original, copy] if sys.argv[1:] == ["control"] else [original]:
        owner.connect().execute("CREATE TABLESPACE fast LOCATION ''")
    db = original.connect()
    db.execute("""CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster');
        CREATE TABLE entries (amount int); CALL spanclock.make_ledger('entries');
        CREATE INDEX ON entries (amount) TABLESPACE fast""")
    at, shown = commit_and_show(db, 10)
    restore = [where("bindir") / "pg_restore", "-e", "-d", copy.dsn]
    subprocess.run(restore, input=dump(original.dsn), capture_output=True)
    db = copy.connect()
    try:
        first = answer(db, at)
    except psycopg.errors.ObjectNotInPrerequisiteState:
        verdict(False, "the first use fails")
    with contextlib.suppress(psycopg.IntegrityError):
        db.execute("UPDATE entries SET amount = 20")
    again = answer(db, at)
verdict(again not in (shown, REFUSAL), f"one time gives {first}, and then {again}")
