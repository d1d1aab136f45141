"""Right: once read_at has returned, the rows stamped at or below T are final, for every later
statement of any session (docs/postgres.md).
Trigger: a partition is attached by the manual's recipe while an auditor's READ COMMITTED
transaction is open, and the auditor repeats a prepared query, as psycopg and JDBC do by themselves
from the sixth run. If the ATTACH is refused, it is repeated once that transaction has ended.
The control's query is not prepared."""

import sys
import threading
import time

import pg
import psycopg
import world as toolkit

control = sys.argv[1:] == ["control"]


def rows(session, at: int) -> list[int]:
    return [row[0] for row in session.execute(pg.SNAPSHOT, [at], prepare=not control)]


def begin_audit(session) -> None:
    """Several snapshots in one transaction, as a driver makes it unless told to autocommit."""
    session.execute("BEGIN")
    for _ in range(8):
        rows(session, pg.one(session, "CALL spanclock.read_at()"))


def attach(session, amount: int) -> None:
    """Leaves the transaction open."""
    session.execute(f"CREATE TABLE part{amount} (LIKE entries INCLUDING ALL)")
    session.execute(f"INSERT INTO part{amount} VALUES ({amount})")
    steps = f"""BEGIN; UPDATE part{amount} SET txn = spanclock.txn();
                ALTER TABLE entries ATTACH PARTITION part{amount} FOR VALUES IN ({amount})"""
    try:
        session.execute(steps)
    except psycopg.errors.LockNotAvailable:
        session.execute("ROLLBACK")
        auditor.execute("COMMIT; BEGIN")
        session.execute(steps)


with pg.databases() as (world, server):
    postgres = server("a")
    db, auditor = postgres.ledger("(amount int) PARTITION BY LIST (amount)"), postgres.connect()
    db.execute("CREATE TABLE part1 PARTITION OF entries FOR VALUES IN (1)")
    db.execute("INSERT INTO entries VALUES (1)")
    answers = {}

    # Another session calls read_at, after the attach has returned.
    begin_audit(auditor)
    attach(db, 2)
    db.execute("COMMIT")
    at = pg.one(db, "CALL spanclock.read_at()")
    first = rows(auditor, at)
    auditor.execute("COMMIT")
    answers["read_at in another session"] = first, rows(auditor, at)

    # The auditor calls it itself, and it waits for the attach. The proposal only holds that still.
    begin_audit(auditor)
    attach(db, 3)
    db.execute("CALL spanclock.propose()")
    committer = threading.Thread(target=lambda: (time.sleep(1), db.execute("COMMIT")))
    committer.start()
    at = pg.one(auditor, "CALL spanclock.read_at()")
    first = rows(auditor, at)
    committer.join()
    auditor.execute("COMMIT")
    answers["its own read_at"] = first, rows(auditor, at)
toolkit.verdict(
    any(first != again for first, again in answers.values()),
    "; ".join(f"after {how}: {one}, and later {two}" for how, (one, two) in answers.items()),
)
