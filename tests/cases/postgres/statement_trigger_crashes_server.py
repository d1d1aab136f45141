"""Right: no SQL of an ordinary role crashes the server.
Trigger: a role with no grants guards a txn() table of its own with spanclock.refuse_change(), and
leaves out FOR EACH ROW. The next INSERT is a segmentation fault, and PostgreSQL ends every session
and goes through crash recovery."""
import re
import sys
import time

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a", "logging_collector = on", "log_filename = 'log'", "log_min_messages = log")
    db = pg.ledger()
    db.execute("CREATE USER guest")
    guest = psycopg.connect(pg.dsn.replace("user=postgres", "user=guest"), autocommit=True)
    try:
        guest.execute("CREATE TEMP TABLE mine (amount int, txn bigint DEFAULT spanclock.txn())")
        events = "UPDATE OR DELETE" if control else "INSERT OR UPDATE OR DELETE"
        guest.execute(
            f"CREATE TRIGGER keep AFTER {events} ON mine EXECUTE FUNCTION spanclock.refuse_change()"
        )
        guest.execute("INSERT INTO mine VALUES (1)")
    except psycopg.Error as error:
        print("the guest got:", error.sqlstate, str(error).splitlines()[0])
    time.sleep(1)
    try:
        db.execute("SELECT 1")
        bystander = "lives"
    except psycopg.Error:
        bystander = "was ended"
    faults = re.findall(r"terminated by signal.*", (pg.data / "log" / "log").read_text())
verdict(
    bool(faults) or bystander != "lives",
    f"another user's session {bystander}; the log has {faults or 'no crash'}",
)
