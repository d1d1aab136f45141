"""Right: VACUUM FULL works as usual (P23), and change capture gets a ledger's commits.
Trigger: the server preloads the library, as early release needs, and a publication has a row
filter. A row is written while its reader is away, and then the database gets a VACUUM FULL. The
reader starts replication without a query first. In the control the library is not preloaded."""

import sys
import time

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]
START = b"START_REPLICATION SLOT books LOGICAL 0/0 (proto_version '1', publication_names 'books')"


def capture(source):
    """Gives the number of inserts that came, and any error."""
    link = psycopg.pq.PGconn.connect(f"{source.dsn} replication=database".encode())
    result, inserts, end = link.exec_(START), 0, time.monotonic() + 5
    while result.status == psycopg.pq.ExecStatus.COPY_BOTH and inserts < 2:
        link.consume_input()
        size, data = link.get_copy_data(1)
        inserts += size > 25 and bytes(data)[:26:25] == b"wI"
        if size < 0:
            result = link.get_result()
        if time.monotonic() > end:
            break
    link.finish()
    time.sleep(0.3)
    return inserts, result.error_message.decode().split("\n")[0]


with databases() as (world, server):
    source = server("a", *["shared_preload_libraries = spanclock"] * (not control))
    db = source.ledger()
    db.execute("CREATE PUBLICATION books FOR TABLE entries WHERE (amount > 0)")
    db.execute("SELECT pg_create_logical_replication_slot('books', 'pgoutput')")
    db.execute("INSERT INTO entries VALUES (10)")
    db.execute("VACUUM FULL")
    db.execute("INSERT INTO entries VALUES (20)")
    db.execute("CHECKPOINT")
    tries = [capture(source) for _ in range(3)]
verdict(tries[-1][0] != 2, f"of 2 inserts, three tries got: {tries}")
