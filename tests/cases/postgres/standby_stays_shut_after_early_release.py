"""Right: only early release makes a standby need an agent (docs/postgres.md). Once it is off, and a
snapshot has shown its last commit to be past, the standby answers again.
Trigger: a standby without an agent gets a query while early release is on. That fails, as it
should, and the operator turns early release off. The control sends no query until then."""

import sys

import pg
import psycopg
import world as toolkit

control = sys.argv[1:] == ["control"]
PRELOAD = "shared_preload_libraries = spanclock"


def answers(postgres: pg.Server) -> bool:
    try:
        with postgres.connect() as session:
            session.execute("SELECT count(*) FROM entries")
        return True
    except psycopg.OperationalError:
        return False


def catch_up() -> None:
    """It asks in another database, which needs no clock."""
    sent = pg.one(db, "SELECT pg_current_wal_flush_lsn()")
    with psycopg.connect(standby.dsn, dbname="template1", autocommit=True) as session:
        replayed = "SELECT pg_last_wal_replay_lsn() >= %s"
        toolkit.until(lambda: pg.one(session, replayed, sent), 20, "the standby is behind")


with pg.databases() as (world, server):
    primary = server("a", PRELOAD)
    db = primary.ledger()
    standby = server("b", PRELOAD, host="no-agent", copy_of=primary)
    db.execute("ALTER DATABASE postgres SET spanclock.early_release = on")
    # Without this open proposal, the closer might show the standby that the commit is past.
    db.execute("BEGIN; INSERT INTO entries VALUES (0); CALL spanclock.propose()")
    primary.connect().execute("INSERT INTO entries VALUES (1)")
    catch_up()
    if not control and answers(standby):
        print("could not set the scene: the standby answered without a clock")
        sys.exit(2)

    db.rollback()
    db.execute("ALTER DATABASE postgres RESET spanclock.early_release")
    primary.connect().execute("INSERT INTO entries VALUES (2)")
    horizon = pg.one(db, "SELECT horizon_ns FROM spanclock.marks")
    db.execute("CALL spanclock.read_at(%s)", [max(horizon, pg.present(db))])
    catch_up()
    failed = sum(not answers(standby) for _ in range(3))
    standby.crash()
    standby.start()
    later = "answers" if answers(standby) else "doesn't answer"
toolkit.verdict(
    failed > 0, f"the standby closed {failed} of 3 connections; after a restart it {later}"
)
