"""Right: after a synchronous standby's promotion, the manual's DELETE reopens that promotion's
times (P26), and no snapshot changes (P5).
Trigger: an asynchronous standby was promoted some time before. The manual's command deletes that
gap too, whose commits are really lost. Run straight after the promotion, it deletes only that one:
the gap that is meant isn't written until the clock's first use."""
import re
import sys
from pathlib import Path

import psycopg
from pg import databases, one, present, snapshot
from world import until, verdict

control = sys.argv[1:] == ["control"]
command = re.search(
    r"`(DELETE FROM spanclock\.gaps[^`]*|CALL spanclock\.reopen[^`]*)`",
    Path("docs/postgres.md").read_text().partition("## Replication")[2],
)
until(lambda: command, 1, "the manual has no command to reopen a gap")
with databases() as (world, server):
    first = server("first")
    db = first.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    second = server("second", copy_of=first)
    second.crash()
    db.execute("INSERT INTO entries VALUES (20)")
    old = present(db)
    original = snapshot(db, old)
    first.crash()
    second.start()
    db = second.connect()
    db.execute("SELECT pg_promote()")
    db.execute("INSERT INTO entries VALUES (30)")

    third = server("third", copy_of=second)
    db.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
    db.execute("SELECT pg_reload_conf()")
    until(
        lambda: one(db, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"),
        20,
        "no synchronous standby",
    )
    db.execute("INSERT INTO entries VALUES (40)")
    snapshot(db, present(db))
    second.crash()
    between = world.now("h1")[1]
    db = third.connect()
    db.execute("SELECT pg_promote()")
    if not control:
        print(command[1], "->", db.execute(command[1]).statusmessage)

    def answer(at):
        try:
            return snapshot(db, at)
        except psycopg.errors.SnapshotTooOld:
            return "a refusal"

    again, meant = answer(old), answer(between)
verdict(
    again not in (original, "a refusal"),
    (
        f"a snapshot that had given {original} now gives {again}; a time in the last promotion's"
        f" gap gives {meant}"
    ),
)
