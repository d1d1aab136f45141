"""Right: two transactions can each make, load and attach a partition of one ledger. One that is
refused works when it is repeated with a LOCK (docs/postgres.md, Changing a ledger).
Trigger: two such loaders overlap. Each makes its table with LIKE, which holds the ledger until the
commit. In the control the table is no ledger."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from pg import databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
loaded = threading.Barrier(2)


def load(day: int, is_repeat: bool = False) -> str:
    db = postgres.connect()
    try:
        with db.transaction():
            if is_repeat:
                db.execute(f"LOCK {table}")
            db.execute(f"CREATE TABLE day{day} (LIKE {table} INCLUDING ALL)")
            db.execute(f"INSERT INTO day{day} VALUES ({day})")
            if not is_repeat:
                loaded.wait()
            db.execute(f"ALTER TABLE {table} ATTACH PARTITION day{day} FOR VALUES IN ({day})")
    except (psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected) as error:
        if is_repeat:
            return type(error).__name__
        return f"{type(error).__name__}, then {load(day, is_repeat=True)}"
    return "committed"


with databases() as (world, server), ThreadPoolExecutor() as pool:
    postgres, table = server("a"), "plain" if control else "entries"
    admin = postgres.ledger("(amount int) PARTITION BY LIST (amount)")
    admin.execute("CREATE TABLE plain (LIKE entries INCLUDING ALL) PARTITION BY LIST (amount)")
    ends = list(pool.map(load, (1, 2)))
    rows = one(admin, f"SELECT count(*) FROM {table}")
verdict(rows != 2, f"the loaders' ends: {ends}")
