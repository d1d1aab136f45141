"""Right: once read_at has returned, the rows stamped at or below T are final, for every later
statement of any session (P5), here one on a standby that has replayed the snapshot.
Trigger: a partition is attached while an auditor's READ COMMITTED transaction is open on the
standby, and the auditor repeats a prepared query. The replay may end that transaction.
The control's query is not prepared."""

import sys

import psycopg
from pg import SNAPSHOT, databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]


def replayed_snapshot() -> int:
    at: int = one(db, "CALL spanclock.read_at()")
    sent = one(db, "SELECT pg_current_wal_flush_lsn()")
    until(lambda: one(watcher, "SELECT pg_last_wal_replay_lsn() >= %s", sent), 20, "no replay")
    return at


def rows(at: int) -> list[int]:
    return [row[0] for row in auditor.execute(SNAPSHOT, [at], prepare=not control)]


with databases() as (world, server):
    primary = server("a")
    db = primary.ledger("(amount int) PARTITION BY LIST (amount)")
    db.execute(
        """CREATE TABLE day1 PARTITION OF entries FOR VALUES IN (1); INSERT INTO entries VALUES (1);
           CREATE TABLE day2 (LIKE entries INCLUDING ALL)"""
    )
    standby = server("b", "max_standby_streaming_delay = 1s", copy_of=primary)
    auditor, watcher = standby.connect(), standby.connect()
    auditor.execute("BEGIN")
    for _ in range(8):
        rows(replayed_snapshot())
    db.execute("ALTER TABLE entries ATTACH PARTITION day2 FOR VALUES IN (2)")
    db.execute("INSERT INTO entries VALUES (2)")
    at = replayed_snapshot()
    try:
        first = rows(at)
        auditor.commit()
    except psycopg.OperationalError:  # the replay of the lock has ended its transaction
        auditor = standby.connect()
        first = rows(at)
    later = rows(at)
verdict(first != later, f"on the standby, one time gave {first}, and later {later}")
