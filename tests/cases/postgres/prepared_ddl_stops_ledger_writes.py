"""Right: DDL on unrelated tables doesn't wait for a prepared transaction, and so holds up no
ledger's writers (P4, P8, P23).
Trigger: a prepared transaction has created a plain table. Another session drops a column of another
plain table, and a third adds a partition to a ledger."""
import sys
import threading
import time

import psycopg
from pg import databases
from world import verdict

control = sys.argv[1:] == ["control"]

with databases() as (world, server):
    pg = server("a")
    db = pg.ledger("(amount int) PARTITION BY LIST (amount)")
    db.execute("CREATE TABLE first PARTITION OF entries FOR VALUES IN (1)")
    db.execute("CREATE TABLE notes (a int, b int); CREATE TABLE plain (a int)")
    work = "INSERT INTO plain VALUES (1)" if control else "CREATE TABLE other (a int)"
    db.execute(f"BEGIN; {work}; PREPARE TRANSACTION 'open'")
    stuck = []

    def run(sql):
        try:
            pg.connect().execute("SET lock_timeout = '5s';" + sql)
        except psycopg.errors.LockNotAvailable:
            stuck.append(sql)

    threads = []
    for sql in (
        "ALTER TABLE notes DROP COLUMN b",
        "CREATE TABLE second PARTITION OF entries FOR VALUES IN (2)",
        "SET lock_timeout = '2s'; INSERT INTO entries VALUES (1)",
    ):
        threads.append(threading.Thread(target=run, args=[sql]))
        threads[-1].start()
        time.sleep(0.7)
    for thread in threads:
        thread.join()
verdict(bool(stuck), f"these waited until their lock_timeout: {stuck}")
