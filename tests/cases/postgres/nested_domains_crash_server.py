"""Right: no role can end the other sessions through the extension's guards.
Trigger: a role with no grants nests many temporary domains over an enum, and renames its value. The
guard follows the type's users, one stack frame each."""
import resource
import sys

import psycopg
from pg import databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
DEPTH = 200_000
resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, 8 << 20))  # the usual one

with databases() as (world, server):
    pg = server("a", "fsync = off")
    bystander = pg.connect() if control else pg.ledger()  # the control has no extension
    bystander.execute("CREATE USER guest")
    guest = psycopg.connect(pg.dsn.replace("user=postgres", "user=guest"), autocommit=True)
    guest.execute("CREATE TYPE pg_temp.d0 AS ENUM ('a')")
    for first in range(1, DEPTH, 1000):
        guest.execute(
            ";".join(f"CREATE DOMAIN pg_temp.d{i} d{i - 1}" for i in range(first, first + 1000))
        )
    try:
        guest.execute("ALTER TYPE d0 RENAME VALUE 'a' TO 'b'")
    except psycopg.Error as error:
        print("the rename failed:", str(error).splitlines()[0])
    try:
        one(bystander, "SELECT pg_sleep(1)")
        lives = True
    except psycopg.OperationalError:
        lives = False
verdict(not lives, f"another session lives: {lives}")
