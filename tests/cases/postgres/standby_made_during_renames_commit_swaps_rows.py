"""Right: a dump that overlaps the rename of a ledger's schema fails with 40001, or the rename waits
for it (P32). So its snapshots are the original's (P5).
Trigger: a transaction swaps two schemas and writes a row. Its COMMIT waits while an index on
spanclock.commits is built. Meanwhile a standby is made, and a slow dump begins there.
In the control the standby is made earlier."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases, one, present, snapshot, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"
COPYING = "SELECT count(*) FROM pg_stat_activity WHERE starts_with(query, 'COPY stock.large')"

with ThreadPoolExecutor() as pool, databases() as (world, server):
    primary, target = server("a"), server("c")
    db, other = primary.ledger(), primary.connect()
    for schema, amount in ("trade", 10), ("trial", 99):
        db.execute(
            f"""CREATE SCHEMA {schema} CREATE TABLE entries (amount int);
                       CALL spanclock.make_ledger('{schema}.entries');
                       INSERT INTO {schema}.entries VALUES ({amount})"""
        )
    db.execute("CREATE SCHEMA stock; CREATE TABLE stock.large AS SELECT generate_series(1, 300000)")
    db.execute("SET search_path = trade")
    shown = snapshot(db, at := present(db))
    if control:
        standby = server("b", copy_of=primary)
    db.execute(
        """BEGIN; ALTER SCHEMA trade RENAME TO spare; ALTER SCHEMA trial RENAME TO trade;
                  ALTER SCHEMA spare RENAME TO trial; INSERT INTO public.entries VALUES (1)"""
    )
    other.execute("BEGIN; CREATE INDEX ON spanclock.commits (stamp_ns)")
    commit = pool.submit(db.execute, "COMMIT")
    until(lambda: one(other, WAITING), 10, "the commit doesn't wait")
    if not control:
        standby = server("b", copy_of=primary)
    watcher = standby.connect()

    def replay():
        primary.connect().execute("CHECKPOINT")
        end = one(other, "SELECT pg_current_wal_flush_lsn()")
        until(lambda: one(watcher, f"SELECT pg_last_wal_replay_lsn() >= '{end}'"), 3)

    replay()
    dump = subprocess.Popen(  # it stalls in the large table, until its output is read
        [where("bindir") / "pg_dump", "-Fc", "-Z0", standby.dsn], stdout=subprocess.PIPE
    )
    until(lambda: one(watcher, WAITING) or one(watcher, COPYING) or dump.poll() is not None, 10)
    other.execute("COMMIT")
    commit.result()
    replay()
    archive = dump.communicate()[0]
    if dump.returncode != 0:
        verdict(False, "the dump failed")
    subprocess.run(
        [where("bindir") / "pg_restore", "-e", "-d", target.dsn], input=archive, check=True
    )
    db = target.connect()
    db.execute("SET search_path = trade")
    try:
        again = snapshot(db, at)
    except psycopg.errors.SnapshotTooOld:
        verdict(False, "the restored database refuses that time")
verdict(again != shown, f"the snapshot was {shown}, and from the standby's dump is {again}")
