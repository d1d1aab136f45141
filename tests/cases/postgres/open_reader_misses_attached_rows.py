"""Right: once read_at has returned, the rows stamped at or below T are final, for every later
statement of any session (P5).
Trigger: a partition is attached while an auditor's READ COMMITTED transaction is open, and the
auditor repeats a prepared query, as psycopg and JDBC do by themselves from the sixth run. The
partition comes with rows, or gets them afterwards. The control's query is not prepared."""

import sys
from concurrent.futures import ThreadPoolExecutor

from pg import SNAPSHOT, databases, one
from world import until, verdict

control = sys.argv[1:] == ["control"]
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"


def rows(at: int) -> list[int]:
    return [row[0] for row in auditor.execute(SNAPSHOT, [at], prepare=not control)]


def attach(amount: int, is_loaded: bool) -> None:
    db.execute(f"CREATE TABLE part{amount} (LIKE entries INCLUDING ALL)")
    if is_loaded:
        db.execute(f"INSERT INTO part{amount} VALUES ({amount})")
    db.execute(
        f"""UPDATE part{amount} SET txn = spanclock.txn();
            ALTER TABLE entries ATTACH PARTITION part{amount} FOR VALUES IN ({amount})"""
    )
    if not is_loaded:
        db.execute(f"INSERT INTO entries VALUES ({amount})")


with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres, wrong = server("a"), []
    db = postgres.ledger("(amount int) PARTITION BY LIST (amount)")
    auditor, other = postgres.connect(), postgres.connect()
    db.execute("CREATE TABLE part1 PARTITION OF entries FOR VALUES IN (1)")
    db.execute("INSERT INTO entries VALUES (1)")
    for amount, is_loaded in (2, True), (3, False):
        auditor.execute("BEGIN")
        for _ in range(8):
            rows(one(auditor, "CALL spanclock.read_at()"))
        attaching = pool.submit(attach, amount, is_loaded)
        until(lambda: attaching.done() or one(other, WAITING), 20, "the ATTACH is slow")
        first = rows(at := one(other, "CALL spanclock.read_at()"))
        auditor.execute("COMMIT")
        attaching.result()
        if first != rows(at):
            wrong.append(f"one time gave {first}, and later {rows(at)}")
        if amount not in rows(one(other, "CALL spanclock.read_at()")):
            wrong.append(f"{amount} never shows")
verdict(bool(wrong), "; ".join(wrong) or "no snapshot changed")
