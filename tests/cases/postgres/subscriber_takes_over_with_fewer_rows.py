"""Right: a database that got its stamps from a publisher gives that one's snapshots, or refuses
them (P5, P25, P27). It gives those from its takeover on.
Trigger: a subscriber to spanclock.commits stops getting commits, and is dumped, and takes over.
Another has never got any. A third has all, but not the gaps, and the publisher has discarded its
snapshots and a partition. In the control all have caught up, and nothing is discarded."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
COPYING = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')"
WORKERS = "SELECT count(pid) FROM pg_stat_subscription"
STAMPS = "SELECT count(*) FROM spanclock.commits"

with databases() as (world, server):
    source = server("a")
    target = server("b", "wal_retrieve_retry_interval = 200ms")
    old, answers = source.ledger("(amount int) PARTITION BY LIST (amount)"), {}
    old.execute(
        """CREATE TABLE tens PARTITION OF entries FOR VALUES IN (10);
           CREATE TABLE rest PARTITION OF entries DEFAULT;
           CREATE PUBLICATION books FOR TABLE entries, spanclock.commits
             WITH (publish_via_partition_root)"""
    )

    def create(name: str) -> psycopg.Connection:
        target.connect().execute(f"CREATE DATABASE {name}")
        return psycopg.connect(target.dsn, dbname=name, autocommit=True)

    def subscribe(name: str, enabled: bool = True) -> psycopg.Connection:
        db = create(name)
        db.execute("CREATE EXTENSION spanclock; CREATE TABLE entries (amount int, txn bigint)")
        db.execute("CALL spanclock.use_scope('cluster')")
        db.execute(
            f"""CREATE SUBSCRIPTION {name} CONNECTION '{source.dsn}' PUBLICATION books
                WITH (enabled = {enabled})"""
        )
        until(lambda: not enabled or one(db, COPYING) == 0, 30, "no copy")
        return db

    def ask(name: str, db: psycopg.Connection) -> None:
        try:
            answers[name] = snapshot(db, at)
        except psycopg.errors.SnapshotTooOld:
            print(name, "refuses")
        if snapshot(db, present(db)) != [row[0] for row in db.execute("TABLE entries ORDER BY 1")]:
            answers[name + ", at present"] = "other rows"

    old.execute("INSERT INTO entries VALUES (10)")
    copies = {"behind": subscribe("behind"), "unfed": subscribe("unfed", enabled=control)}
    if not control:
        copies["behind"].execute("ALTER SUBSCRIPTION behind DISABLE")
        until(lambda: one(copies["behind"], WORKERS) == 0, 20, "the worker goes on")
    old.execute("INSERT INTO entries VALUES (20)")
    shown = snapshot(old, at := present(old))
    if control:
        until(lambda: all(one(db, STAMPS) == 2 for db in copies.values()), 20, "no stamp")
    else:
        old.execute("CALL spanclock.discard_snapshots(); DROP TABLE tens")
    copies["gapless"] = subscribe("gapless")

    restored = create("restored")
    text = subprocess.check_output([where("bindir") / "pg_dump", target.dsn + " dbname=behind"])
    restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", restored.info.dsn]
    subprocess.run(restore, input=text, capture_output=True, check=True)
    restored.execute("ALTER SUBSCRIPTION behind SET (slot_name = NONE)")
    restored.execute("DROP SUBSCRIPTION behind")
    ask("dump", restored)
    for name, db in copies.items():
        db.execute(f"DROP SUBSCRIPTION {name}")
        ask(name, db)
wrong = {name: answer for name, answer in answers.items() if answer != shown}
verdict(bool(wrong), f"the publisher showed {shown}; other answers: {wrong}")
