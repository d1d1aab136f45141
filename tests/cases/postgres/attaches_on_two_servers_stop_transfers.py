"""Right: new partitions work as usual, also beside transactions on several servers
(docs/postgres.md, Changing a ledger).
Trigger: two servers attach the next day's partition at the same time, as a nightly job would.
Transfers only insert, the debit first, and run in both directions. In the control the second
server attaches once the first has."""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from pg import Server, databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
stop = threading.Event()


def transfer(client: int, *servers: Server) -> None:
    parts = [postgres.connect() for postgres in servers]
    while not stop.is_set():
        for db in parts:
            db.execute("BEGIN; INSERT INTO entries VALUES (0)")
            time.sleep(0.005)  # the network
        at = max(one(db, "CALL spanclock.propose()") for db in parts)
        for step in f"CALL spanclock.commit_at({at})", f"PREPARE TRANSACTION 't{client}'":
            for db in parts:
                db.execute(step)
        for db in parts:
            db.execute(f"COMMIT PREPARED 't{client}'")


def attach(db: psycopg.Connection, day: int) -> None:
    db.execute(f"ALTER TABLE entries ATTACH PARTITION day{day} FOR VALUES IN ({day})")


with databases() as (world, server), ThreadPoolExecutor(20) as pool:
    a, b = server("a"), server("b")
    admins = [postgres.ledger("(day int) PARTITION BY LIST (day)") for postgres in (a, b)]
    for admin in admins:
        admin.execute("CREATE TABLE day0 PARTITION OF entries FOR VALUES IN (0)")
    clients = [pool.submit(transfer, n, *((a, b) if n % 2 else (b, a))) for n in range(8)]
    for day in range(1, 21):
        for admin in admins:
            admin.execute(f"CREATE TABLE day{day} (LIKE entries INCLUDING ALL)")
        time.sleep(0.2)
        jobs = []
        for admin in admins:
            jobs.append(pool.submit(attach, admin, day))
            wait(jobs, 15 if control else 0)
        if hangs := bool(wait(jobs, 15).not_done):
            break
    stop.set()
    for admin in admins:
        admin.cancel()
    for client in clients:
        client.result()
verdict(hangs, f"on day {day}, the attaches and all transfers had stood for 15 s: {hangs}")
