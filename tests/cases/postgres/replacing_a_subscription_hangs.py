"""Right: a transaction that drops one subscription and makes another commits.
Trigger: the new publisher is another database of the same server, and is itself a subscriber. It
can't say whether it owes a gap without reading pg_subscription, which the drop has locked
in older releases of PostgreSQL 15. In the control the drop is committed first."""

import sys
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from pg import databases, use_older_postgres
from world import verdict

SETUP = """CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster');
    CREATE PUBLICATION stamps FOR TABLE spanclock.commits"""


def subscribe(name: str, publisher: str) -> str:
    return f"""CREATE SUBSCRIPTION {name} CONNECTION '{pg.dsn} dbname={publisher}'
        PUBLICATION stamps WITH (create_slot = false, enabled = false, slot_name = NONE)"""


use_older_postgres()
with databases() as (world, server):
    first = (pg := server("a")).connect()
    first.execute("CREATE DATABASE middle"), first.execute("CREATE DATABASE last")
    middle, last = (psycopg.connect(pg.dsn, dbname=n, autocommit=True) for n in ("middle", "last"))
    for db in first, middle, last:
        db.execute(SETUP)
    middle.execute(subscribe("upstream", "postgres"))
    last.execute(subscribe("direct", "postgres"))
    steps = ["DROP SUBSCRIPTION direct", subscribe("cascaded", "middle")]
    # No timeout of the server's applies during a commit.
    with ThreadPoolExecutor() as pool:
        script = "; COMMIT; ".join(steps) if "control" in sys.argv else "; ".join(steps)
        work = pool.submit(last.execute, script)
        hangs = bool(wait([work], 30).not_done)
        if hangs:
            last.cancel()
        else:
            work.result()
verdict(hangs, "the commit hangs" if hangs else "it committed")
