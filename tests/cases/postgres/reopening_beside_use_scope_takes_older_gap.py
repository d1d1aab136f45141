"""Right: reopen_last_promotion reopens only the gap of the last promotion, so a time that an
earlier, asynchronous promotion lost stays refused (P5, P26).
Trigger: a synchronous standby in another site is promoted, and the failover's script calls
use_scope and reopen_last_promotion in one transaction. The control commits between them."""

import shutil
import sys

import psycopg
from pg import Server, databases, one, present, snapshot
from world import until, verdict

SCRIPT = ["CALL spanclock.use_scope('site')", "CALL spanclock.reopen_last_promotion()"]
SYNCHRONOUS = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"


def answer(server: Server, at: int) -> object:
    try:
        return snapshot(server.connect(), at)
    except psycopg.errors.SnapshotTooOld:
        return "refused"


def has_site_scope(host: str) -> bool:
    return world.cli("now", "--scope", "site", "--page", world.shm / f"{host}.page").returncode == 0


with databases() as (world, server):
    for name in "w1", "w2":
        world.join(name, "west")
    config = shutil.copytree(world.dir / "prod/hosts/east", world.dir / "prod/hosts/west")
    text = (config / "agent.toml").read_text()
    (config / "agent.toml").write_text(text.replace('"east"', '"west"'))
    world.host("h2", "west")
    until(lambda: has_site_scope("h1") and has_site_scope("h2"), 30, "no site has a scope")

    # An asynchronous standby misses a commit that a snapshot has shown, and is promoted.
    first = server("a")
    db = first.ledger()
    db.execute(SCRIPT[0])
    db.execute("INSERT INTO entries VALUES (10)")
    second = server("b", copy_of=first)
    second.crash()
    db.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(db, at := present(db))
    first.crash()
    second.start()
    db = second.connect()
    db.execute("SELECT pg_promote()")
    if answer(second, at) != "refused":
        sys.exit(2)

    third = server("c", host="h2", copy_of=second)
    db.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
    db.execute("SELECT pg_reload_conf()")
    until(lambda: one(db, SYNCHRONOUS), 20, "no synchronous standby")
    snapshot(db, present(db))
    second.crash()
    db = third.connect()
    db.execute("SELECT pg_promote()")
    try:
        for sql in SCRIPT if sys.argv[1:] == ["control"] else ["; ".join(SCRIPT)]:
            db.execute(sql)
    except psycopg.Error as error:
        verdict(False, f"the script was refused: {error.diag.message_primary}")
    after = answer(third, at)
verdict(after not in ("refused", shown), f"a snapshot gave {shown}, and after reopening: {after}")
