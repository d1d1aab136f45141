"""Right: a rollback undoes use_scope (P13), a commit takes about twice the half-width (P4, P19),
and a time over 10 s ahead fails (P12).
Trigger: the host is put on a cluster that is an hour ahead. A superuser calls use_scope, looks at
now(), rolls back and goes back. The mark keeps that time. With early release the next commit, and
then every query, waits an hour and ignores cancels."""
import sys
import threading

import psycopg
from pg import databases, one, present
from world import MS, until, verdict

control = sys.argv[1:] == ["control"]
with databases(prepare=lambda world: world.software_clocks()) as (world, server):
    world.init({"s9": "east"}, at="ahead")
    world.jump("s9", wall=3600 * 1000 * MS)
    world.start("s9")
    world.host("h9", "east", at="ahead")
    until(
        lambda: (span := world.now("h9")) and span[0] - world.now("h1")[1] > 3000 * 1000 * MS,
        20,
        "no cluster that is ahead",
    )
    pg = server("a", "shared_preload_libraries = spanclock")
    db = pg.ledger()
    db.execute("ALTER DATABASE postgres SET spanclock.early_release = on")

    def move_to(host):
        db.execute(f"ALTER SYSTEM SET spanclock.page = '{world.shm}/{host}.page'")
        db.execute("SELECT pg_reload_conf()")
        until(lambda: host in one(db, "SHOW spanclock.page"), 5, "no reload")

    move_to("h9")
    with db.transaction(force_rollback=True):
        db.execute("CALL spanclock.use_scope('cluster')")
        if not control:
            present(db)
    move_to("h1")

    def attempt(sql):
        session, outcome = pg.connect(), []

        def run():
            try:
                session.execute(sql)
                outcome.append("succeeded")
            except psycopg.Error as error:
                outcome.append(f"failed with {error.sqlstate}")

        thread = threading.Thread(target=run, daemon=True)
        thread.start(), thread.join(2), session.cancel(), thread.join(12)
        return outcome[0] if outcome else "was still waiting 12 s after a cancel"

    write, read = attempt("INSERT INTO entries VALUES (1)"), attempt("SELECT 1")
verdict(
    (write, read) != ("succeeded", "succeeded"),
    f"an INSERT {write}; SELECT 1 in another session {read}",
)
