#!/usr/bin/python3
"""What commit wait costs PostgreSQL: pgbench with no stamps, and in each scope.

A transaction moves money between two accounts and adds two entries to the ledger. One more client
times a read of a row, and a call of read_at, now and then. The lab runs the cluster in sites.toml.
The rows take short turns, and each turn is compared with that round's turn without stamps, so that
a slow minute harms them all alike.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "examples/ledger"))
from servers import (BUILD, Postgres, install_extension, pg_config, run_lab,  # noqa: E402
                     value)

ACCOUNTS = 100_000
# Both accounts are locked in the order of their numbers, so that no two transfers deadlock.
TRANSFER = r"""
\set a {account}
\set b {account}
\set low least(:a, :b)
\set high greatest(:a, :b)
BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :low;
UPDATE accounts SET balance = balance + 1 WHERE id = :high;
INSERT INTO entries VALUES (:low, -1), (:high, 1);
COMMIT;
"""
SKEWS = {"zipf": f"random_zipfian(1, {ACCOUNTS}, 1.1)", "uniform": f"random(1, {ACCOUNTS})"}
# Each is a scope, and whether commits release their locks before the wait.
MODES = {"site": ("site", False), "site-early": ("site", True),
         "cluster": ("cluster", False), "cluster-early": ("cluster", True)}


class Run(NamedTuple):
    half_width_ms: float
    rate: float
    read_ms: float
    read_at_ms: float
    load: float


def prepare(server: Postgres, mode: str) -> float:
    """Makes the database `bank` anew, and returns its clock's half-width in ms."""
    with server.connect() as db:
        db.execute("DROP DATABASE IF EXISTS bank")
        db.execute("CREATE DATABASE bank")
    with server.connect("bank") as db:
        db.execute(f"""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
                       INSERT INTO accounts SELECT generate_series(1, {ACCOUNTS}), 0;
                       CREATE TABLE entries (account int, amount bigint)""")
        db.execute("VACUUM ANALYZE")
        db.execute("CHECKPOINT")
        if mode == "none":
            return 0
        scope, early = MODES[mode]
        db.execute(f"ALTER DATABASE bank SET spanclock.early_release = {early}")
        db.execute("CREATE EXTENSION spanclock")
        db.execute("CALL spanclock.use_scope(%s)", [scope])
        db.execute("CALL spanclock.make_ledger('entries')")
        return float(value(db, "SELECT (latest_ns - earliest_ns) / 2e6 FROM spanclock.now()"))


def pgbench(server: Postgres, skew: str, clients: int, seconds: int) -> float:
    output = subprocess.check_output(
        [pg_config("--bindir") / "pgbench", "--no-vacuum", "--protocol=prepared", "--file=-",
         f"--client={clients}", f"--jobs={min(clients, 8)}", f"--time={seconds}",
         server.conninfo("bank")], input=TRANSFER.format(account=SKEWS[skew]), text=True)
    return float(re.findall(r"tps = ([0-9.]+)", output)[0])


def measure(server: Postgres, mode: str, skew: str, clients: int, seconds: int) -> Run:
    half_width_ms = prepare(server, mode)
    reads: list[float] = []
    snapshots: list[float] = []
    with ThreadPoolExecutor(1) as pool, server.connect("bank") as db:
        def time_statement(statement: str) -> float:
            time.sleep(0.05)
            start = time.perf_counter()
            db.execute(statement)
            return (time.perf_counter() - start) * 1e3

        rate = pool.submit(pgbench, server, skew, clients, seconds)
        while not rate.done():
            reads.append(time_statement("SELECT balance FROM accounts WHERE id = 5000"))
            snapshots.append(0 if mode == "none" else time_statement("CALL spanclock.read_at()"))
    return Run(half_width_ms, rate.result(), statistics.median(reads),
               statistics.median(snapshots), os.getloadavg()[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=BUILD)
    parser.add_argument("--scopes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--skews", nargs="+", choices=SKEWS, default=list(SKEWS))
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument("--seconds", type=int, default=2, help="of each run")
    parser.add_argument("--repeats", type=int, default=11)
    args = parser.parse_args()
    if args.repeats < 2:
        parser.error("--repeats must be at least 2")
    modes = ["none", *args.scopes]

    with ExitStack() as cleanup:
        page, = run_lab(cleanup, args.build, HERE / "sites.toml", {"h1": "site"})
        server = Postgres(cleanup, install_extension(cleanup, args.build), page,
                          f"max_connections = {args.clients + 10}", "shared_buffers = 1GB",
                          "shared_preload_libraries = spanclock")
        print(f"{args.clients} clients; medians of {args.repeats} runs of {args.seconds} s\n\n"
              "| accounts | scope | half-width, ms | commits a second | range | cost | "
              "quartiles | a read, ms | `read_at`, ms | load |\n" + "| --- " * 10 + "|", flush=True)
        for skew in args.skews:
            runs: dict[str, list[Run]] = {mode: [] for mode in modes}
            for mode in modes * args.repeats:
                runs[mode].append(measure(server, mode, skew, args.clients, args.seconds))
            for mode in modes:
                usual = Run(*[statistics.median(column) for column in zip(*runs[mode])])
                rates = [run.rate for run in runs[mode]]
                costs = [1 - rate / plain.rate for rate, plain in zip(rates, runs["none"])]
                low, cost, high = statistics.quantiles(costs, method="inclusive")
                print(f"| `{skew}` | {mode} | {usual.half_width_ms:.2f} | {usual.rate:,.0f} | "
                      f"{min(rates):,.0f} to {max(rates):,.0f} | {cost:.0%} | "
                      f"{low:.0%} to {high:.0%} | {usual.read_ms:.2f} | {usual.read_at_ms:.2f} | "
                      f"{usual.load:.0f} |", flush=True)


if __name__ == "__main__":
    main()
