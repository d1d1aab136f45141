"""Right: ALTER EXTENSION spanclock UPDATE waits for prepared transactions, and the database works
until then (P28).
Trigger: clients go on inserting while it waits 2 s for one. They hold the ledger's lock and queue
for the sequence, which the update takes first. The update then wants the ledger, and fails with a
deadlock. With no such wait, it is the clients who get the deadlock."""
import sys
import threading
import time

import psycopg
from pg import databases, one
from world import verdict

control = sys.argv[1:] == ["control"]
with databases() as (world, server):
    pg = server("a")
    db = pg.connect()
    db.execute("CREATE EXTENSION spanclock VERSION '1'; CREATE TABLE entries (amount int)")
    db.execute("CALL spanclock.use_scope('cluster'); CALL spanclock.make_ledger('entries')")
    other, over, clients = pg.connect(), threading.Event(), []
    other.execute("BEGIN; INSERT INTO entries VALUES (1)")
    other.execute("CALL spanclock.commit_at(%s)", [one(other, "CALL spanclock.propose()")])
    other.execute("PREPARE TRANSACTION 'p'")

    def write():
        writer = pg.connect()
        while not over.wait(0.01):
            try:
                writer.execute("INSERT INTO entries VALUES (2)")
            except psycopg.Error as error:
                clients.append(error.sqlstate)

    threads = [threading.Timer(2.5, other.execute, ["COMMIT PREPARED 'p'"])] + [
        threading.Thread(target=write) for _ in range(0 if control else 4)
    ]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    try:
        db.execute("ALTER EXTENSION spanclock UPDATE")
        update = "succeeded"
    except psycopg.Error as error:
        update = f"failed with {error.sqlstate}"
    over.set()
    for thread in threads:
        thread.join()
verdict(update != "succeeded" or bool(clients), f"the update {update}; clients' errors: {clients}")
