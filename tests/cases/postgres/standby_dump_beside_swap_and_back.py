"""Right: a dump that ends without error has every row that was committed before it began, or the
restored database refuses the snapshot. On a standby, the replay of a rename of a ledger's schema
waits for the dump (P5, P23, P27; docs/postgres.md, Restoring).
Trigger: pg_dump runs on a standby, and the ledger's schema sorts before "spanclock". The primary
swaps that schema for another, and takes the swap back while the dump still runs, as a deployment
that is rolled back does. In the control there is no swap."""

import subprocess
import sys

import psycopg
from pg import databases, one, present, where
from world import until, verdict

control = sys.argv[1:] == ["control"]
SWAP = "ALTER SCHEMA books RENAME TO books_old; ALTER SCHEMA books_new RENAME TO books"
BACK = "ALTER SCHEMA books RENAME TO books_new; ALTER SCHEMA books_old RENAME TO books"
COPYING = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY books.accounts%'"
SWAPPED = "SELECT count(*) FROM pg_namespace WHERE nspname = 'books_old'"


def amounts(db: psycopg.Connection, at: int) -> list[int]:
    db.execute("CALL spanclock.read_at(%s)", [at])
    rows = "SELECT amount FROM books.book JOIN spanclock.commits USING (txn) WHERE stamp_ns <= %s"
    return sorted(row[0] for row in db.execute(rows, [at]))


with databases() as (world, server):
    primary, target = server("a"), server("c")
    db = primary.ledger()
    db.execute(
        """CREATE SCHEMA books;
           CREATE TABLE books.accounts AS SELECT generate_series(1, 500000) AS id;
           CREATE TABLE books.book (amount int);
           CALL spanclock.make_ledger('books.book');
           INSERT INTO books.book VALUES (10), (20)"""
    )
    before = amounts(db, at := present(db))
    db.execute(
        """CREATE TABLE books.notes AS SELECT generate_series(1, 500000) AS id;
           CREATE SCHEMA books_new;
           CREATE TABLE books_new.notes AS TABLE books.notes;
           CREATE TABLE books_new.book (amount int);
           CALL spanclock.make_ledger('books_new.book')"""
    )
    source = server("b", copy_of=primary)
    watcher = source.connect()
    dump = subprocess.Popen([where("bindir") / "pg_dump", source.dsn], stdout=subprocess.PIPE)
    assert dump.stdout
    until(lambda: one(watcher, COPYING), 20, "no copy")  # it stays there until the pipe is read
    if not control:
        db.execute(SWAP)
        if not until(lambda: one(watcher, SWAPPED), 5):
            print("its replay waits for the dump")
    begin = b""
    while b"COPY books.notes" not in begin:
        begin += dump.stdout.read(65536)
    if not control:
        db.execute(BACK)
        until(lambda: not one(watcher, SWAPPED), 5)
    text, after = begin + dump.stdout.read(), before
    if dump.wait() == 0:
        restore = [where("bindir") / "psql", "-q", "-v", "ON_ERROR_STOP=1", target.dsn]
        subprocess.run(restore, input=text, stdout=subprocess.DEVNULL, check=True)
        try:
            after = amounts(target.connect(), at)
        except psycopg.errors.SnapshotTooOld:
            print("refused")
verdict(after != before, f"one time gave {before}, and {after} from the dump")
