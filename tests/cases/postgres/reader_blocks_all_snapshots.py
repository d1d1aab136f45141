"""Right: a transaction that has written to no table holds up nobody (P8), so a role that may write
nothing can't stop snapshots.
Trigger: a role with no grants prepares an INSERT that it may never run, and calls propose. Parsing
took the lock by which the extension judges that it wrote. It then runs PREPARE TRANSACTION and
leaves, and every later read_at waits."""
import sys

import psycopg
from pg import databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.ledger()
    db.execute("CREATE USER guest")
    guest = psycopg.connect(pg.dsn.replace("user=postgres", "user=guest"), autocommit=True)
    try:
        guest.execute("BEGIN")
        if not control:
            guest.execute("PREPARE never AS INSERT INTO entries VALUES (1)")
        guest.execute("CALL spanclock.commit_at(%s)", [one(guest, "CALL spanclock.propose()")])
        guest.execute("PREPARE TRANSACTION 'left'")
    except psycopg.Error as error:
        print("the guest was refused:", error.sqlstate)
    guest.close()
    db.execute("SET lock_timeout = '5s'")
    try:
        db.execute("CALL spanclock.read_at()")
        held = False
    except psycopg.errors.LockNotAvailable:
        held = True
verdict(
    held,
    "read_at "
    + ("was still waiting after 5 s for" if held else "did not wait for")
    + " a role with no grants, which wrote nothing",
)
