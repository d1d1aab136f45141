"""Scenes that several cases set on the servers of pg.py."""

import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NoReturn

import psycopg
from pg import REFUSAL, answer, one, present, snapshot, where
from world import MS, World, until, verdict

STAMPED = "SELECT count(*) FROM entries JOIN spanclock.commits USING (txn)"


def play_variant(case: str, variant: str) -> NoReturn:
    """Ends as another case of the caller's folder does, when that is given one more argument."""
    scene = Path(sys.argv[0]).with_name(f"{case}.py")
    sys.exit(subprocess.run([sys.executable, scene, variant, *sys.argv[1:]]).returncode)


def dump(dsn, *options):
    return subprocess.check_output([where("bindir") / "pg_dump", "-Fc", *options, dsn])


def restore(archive, server):
    subprocess.run(
        [where("bindir") / "pg_restore", "-e", "-d", server.dsn], input=archive, check=True
    )
    return server.connect()


def commit_and_show(db, amount):
    """Gives a time after the commit, and its snapshot."""
    db.execute(f"INSERT INTO entries VALUES ({amount})")
    return (at := present(db)), snapshot(db, at)


def reopen_any_restart(db: psycopg.Connection) -> psycopg.Connection:
    """As a start script would. Otherwise the restart's gap would hide whatever else is lost."""
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        db.execute("CALL spanclock.reopen_last_restart()")
    return db


def prepare_entry(db: psycopg.Connection, amount: int) -> int:
    """Leaves the prepared transaction 'slow', and gives its stamp."""
    db.execute(f"BEGIN; INSERT INTO entries VALUES ({amount})")
    at = int(one(db, "CALL spanclock.propose()"))
    db.execute(f"CALL spanclock.commit_at({at}); PREPARE TRANSACTION 'slow'")
    return at


def standby_that_misses_a_commit(server, primary):
    """Gives the standby, which is down, a time whose snapshot it lacks, and that snapshot."""
    db = primary.ledger()
    db.execute("INSERT INTO entries VALUES (10)")
    standby = server("b", copy_of=primary)
    standby.crash()
    return standby, *commit_and_show(db, 20)


def fed_subscriber(source, target, version=5):
    """Gives a session on each, once a row and its stamp have reached a table that is no ledger."""
    publisher, db = source.ledger(version=version), target.connect()
    publisher.execute("CREATE PUBLICATION books FOR TABLE entries, spanclock.commits")
    db.execute(f"CREATE EXTENSION spanclock VERSION '{version}'")
    db.execute("CREATE TABLE entries (amount int, txn bigint)")
    db.execute("CALL spanclock.use_scope('cluster')")
    db.execute(f"CREATE SUBSCRIPTION books CONNECTION '{source.dsn}' PUBLICATION books")
    publisher.execute("INSERT INTO entries VALUES (10)")
    until(lambda: one(db, STAMPED) == 1, 30, "no row")
    return publisher, db


def first_copy_of_stamps(source, target):
    """Subscribes to them. Gives how many tables don't get in sync, and the number of errors."""
    copying = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"
    errors = "SELECT sync_error_count FROM pg_stat_subscription_stats"
    source.connect().execute("CREATE PUBLICATION stamps FOR TABLE spanclock.commits")
    db = target.connect()
    db.execute(f"CREATE SUBSCRIPTION stamps CONNECTION '{source.dsn}' PUBLICATION stamps")
    until(lambda: not one(db, copying) or one(db, errors) >= 3, 30, "the subscriber is slow")
    return one(db, copying), one(db, errors)


def snapshot_during_jump(world, db, jump, sync_s=4):
    """All of h1's clocks jump. Gives the time and its snapshot, once h1 agrees with h2 again."""
    world.signal(signal.SIGSTOP, "h1")  # which only keeps the next sync from coming first
    world.jump("h1", counters=jump, wall=jump)
    shown = snapshot(db, at := present(db))
    world.signal(signal.SIGCONT, "h1")

    def is_right():
        own, other = world.now("h1"), world.now("h2")
        return bool(own and other and own[1] - own[0] < 10 * MS and own[0] <= other[1])

    until(is_right, sync_s, "the host did not sync")
    return at, shown


def clerk_and_bystander(server):
    """The sessions of a role that has only a schema of its own, and of a superuser."""
    bystander = server.connect()
    bystander.execute("CREATE EXTENSION spanclock; CREATE USER clerk")
    bystander.execute("CALL spanclock.use_scope('cluster'); CREATE SCHEMA AUTHORIZATION clerk")
    return psycopg.connect(server.dsn, user="clerk", autocommit=True), bystander


def stamp_beside(bystander, db, sql):
    """Gives what became of the statement, and why the bystander's session ended, if it did."""
    try:
        db.execute(sql)
        outcome = f"stamped {len(snapshot(db, present(db)))} rows"
    except psycopg.Error as error:
        outcome = str(error).splitlines()[0]
    try:
        one(bystander, "SELECT pg_sleep(1)")
    except psycopg.Error as error:
        return outcome, str(error).splitlines()[0]
    return outcome, None


def go_back_to_backup(server, copy_back, loses_commit):
    """Backs up the stopped server's files, takes a snapshot, and brings back those that have
    changed with copy_back(path, content). Gives that snapshot's time and rows."""
    commit_and_show(server.ledger(), 10)
    server.stop()
    backup = {path: path.read_bytes() for path in server.data.rglob("*") if path.is_file()}
    server.start()
    db = server.connect()
    if loses_commit:
        db.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(db, at := present(db))
    server.stop()
    for path in [path for path in server.data.rglob("*") if path.is_file()]:
        if path not in backup:
            path.unlink()
        elif path.read_bytes() != backup[path]:
            copy_back(path, backup[path])
    server.start()
    return at, shown


def judge_idle_gap(world: World, server, db: psycopg.Connection) -> NoReturn:
    """After a last commit the database idles for 13 s, and its server crashes and starts again.
    The restart's gap must leave a snapshot from 5 s before the crash."""
    db.execute("INSERT INTO entries VALUES (1)")
    time.sleep(8)
    at = world.now("h1")[1]
    time.sleep(5)
    stopped = world.now("h1")[1]
    server.crash()
    server.start()
    db = server.connect()
    said = answer(db, at)
    early_s = (stopped - one(db, "SELECT max(after_ns) FROM spanclock.gaps")) / 1e9
    verdict(said == REFUSAL, f"a snapshot gave {said}: the gap begins {early_s:.1f} s early")
