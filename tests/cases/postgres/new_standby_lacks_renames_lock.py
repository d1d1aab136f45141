"""Right: a dump that ends without error has every row that was committed before it began, or the
restored database refuses the snapshot (P5, P23, P27).
Trigger: a transaction that swaps a ledger's schema is open while a standby is made, and commits
during a dump of that standby. In the control the standby is made before that transaction."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
SWAP = "ALTER SCHEMA trading RENAME TO trading_old; ALTER SCHEMA trading_new RENAME TO trading"
COPYING = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY trading.accounts%'"
SWAPPED = "SELECT count(*) FROM pg_namespace WHERE nspname = 'trading_old'"


def amounts(db: psycopg.Connection, at: int) -> list[int]:
    db.execute("CALL spanclock.read_at(%s)", [at])
    rows = "SELECT amount FROM trading.book JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"
    return sorted(row[0] for row in db.execute(rows, [at]))


with databases() as (world, server):
    primary, target = server("a"), server("c")
    db = primary.ledger()
    db.execute(
        """CREATE SCHEMA trading;
           CREATE TABLE trading.accounts AS SELECT generate_series(1, 500000) AS id;
           CREATE TABLE trading.book (amount int);
           CALL spanclock.make_ledger('trading.book');
           INSERT INTO trading.book VALUES (10), (20)"""
    )
    before = amounts(db, at := present(db))
    if control:
        source = server("b", copy_of=primary)
    db.execute(
        f"""BEGIN; CREATE SCHEMA trading_new;
            CREATE TABLE trading_new.book (amount int);
            CALL spanclock.make_ledger('trading_new.book'); {SWAP}"""
    )
    if not control:
        source = server("b", copy_of=primary)
    primary.connect().execute("CREATE TABLE flushes_the_wal ()")
    watcher = source.connect()
    until(lambda: one(watcher, "SELECT to_regclass('flushes_the_wal')"), 20, "no replay")
    dump = subprocess.Popen([where("bindir") / "pg_dump", source.dsn], stdout=subprocess.PIPE)
    if not until(lambda: one(watcher, COPYING), 5):  # it stays there until the pipe is read
        print("the dump waits for the rename")
    db.execute("COMMIT")
    until(lambda: one(watcher, SWAPPED), 5)
    text, after = dump.communicate()[0], before
    if dump.returncode == 0:
        restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
        subprocess.run(restore, input=text, stdout=subprocess.DEVNULL, check=True)
        try:
            after = amounts(target.connect(), at)
        except psycopg.errors.SnapshotTooOld:
            print("refused")
verdict(after != before, f"one time gave {before}, and {after} from the dump")
