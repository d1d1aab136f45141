#!/usr/bin/python3
"""Moves money between two PostgreSQL servers, and audits it meanwhile, while the steerer is killed.

Each audit adds up both servers twice: in a snapshot at one time, and with plain queries. One
customer makes one transfer after another, so the real order of those is known, and is checked too.
"""

import argparse
import itertools
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import bank
from servers import BUILD, Cluster, Connection, Postgres, install_extension, value, wait_until

CUSTOMERS = 4
AUDITORS = 2
MONEY = 2 * bank.ACCOUNTS * bank.OPENING_BALANCE
STAGE_SECONDS = 2  # before the crash, and again after the takeover


@dataclass
class Audit:
    at_ns: int
    totals: list[int]
    plain_total: int


def make_transfers(servers: list[Connection], customer: int, stop: threading.Event) -> int:
    def account() -> tuple[Connection, int]:
        return random.choice(servers), random.randint(1, bank.ACCOUNTS)

    made = 0
    while not stop.is_set():
        bank.transfer(made * CUSTOMERS + customer, account(), account(), random.randint(1, 100))
        made += 1
    return made


def make_audits(servers: list[Connection], stop: threading.Event) -> list[Audit]:
    audits = []
    while not stop.wait(0.01):
        at_ns = value(random.choice(servers), "SELECT latest_ns FROM spanclock.now()")
        audits.append(Audit(at_ns, [bank.total_at(server, at_ns) for server in servers],
                            sum(map(bank.total_now, servers))))
    return audits


def crash_steerer(cluster: Cluster) -> None:
    time.sleep(STAGE_SECONDS)
    wait_until(cluster.steerer, "a steerer")
    killed = cluster.steerer()
    cluster.kill(killed)
    print(f"Killed the steerer, {killed}.", flush=True)
    wait_until(lambda: cluster.steerer() not in (None, killed), "a takeover")
    print(f"{cluster.steerer()} has taken over.", flush=True)
    time.sleep(STAGE_SECONDS)


def stamps_are_in_real_order(cluster: Cluster, servers: list[Connection]) -> bool:
    rows = itertools.chain.from_iterable(server.execute(
        """SELECT transfer, stamp_ns FROM entries JOIN spanclock.commits USING (txn)
           WHERE mod(transfer, %s) = 0""", [CUSTOMERS]) for server in servers)
    ledger = "seq,stamp_ns\n" + "".join(f"{seq},{stamp}\n" for seq, stamp in rows)
    print("\nThe first customer's entries, against the order in which they were made:", flush=True)
    return subprocess.run([cluster.program, "order", "--stamp-field", "stamp_ns"], input=ledger,
                          text=True, check=False).returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=BUILD)
    parser.add_argument("--scope", choices=["cluster", "site"], default="cluster")
    args = parser.parse_args()

    with ExitStack() as cleanup:
        cluster = Cluster(cleanup, args.build, "--servers=5", "--hosts=2", "--drift-ppm=100")
        for page in cluster.pages:
            cluster.await_scope(page, args.scope)
        program = install_extension(cleanup, args.build)
        databases = [Postgres(cleanup, program, page) for page in cluster.pages]

        def connect() -> list[Connection]:
            return [cleanup.enter_context(database.connect()) for database in databases]

        servers = connect()
        for server in servers:
            bank.create(server, args.scope)
        stop = threading.Event()
        with ThreadPoolExecutor(CUSTOMERS + AUDITORS) as pool:
            try:
                customers = [pool.submit(make_transfers, connect(), customer, stop)
                             for customer in range(CUSTOMERS)]
                auditors = [pool.submit(make_audits, connect(), stop) for _ in range(AUDITORS)]
                crash_steerer(cluster)
            finally:
                stop.set()
        audits = [audit for auditor in auditors for audit in auditor.result()]
        unbalanced = sum(sum(audit.totals) != MONEY for audit in audits)
        changed = sum([bank.total_at(server, audit.at_ns) for server in servers] != audit.totals
                      for audit in audits)
        plain = sum(audit.plain_total != MONEY for audit in audits)
        print(f"\n{sum(customer.result() for customer in customers)} transfers, "
              f"and {len(audits)} audits meanwhile.\n"
              f"Snapshots:     {unbalanced} did not balance; {changed} changed when read again.\n"
              f"Plain queries: {plain} did not balance.")
        ordered = stamps_are_in_real_order(cluster, servers)
    if plain == 0:
        sys.exit("No audit met a transfer under way, so this run shows nothing.")
    return 0 if ordered and unbalanced == changed == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
