#!/usr/bin/python3
"""What commit wait costs PostgreSQL: pgbench with no stamps, and in each scope.

A transaction moves money between two accounts and adds two entries to the ledger. The lab runs the
cluster in sites.toml. The rows take turns, so that a slow minute harms them all alike.
"""

import argparse
import re
import statistics
import subprocess
import sys
import tomllib
from contextlib import ExitStack
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "examples/ledger"))
from servers import (BUILD, Postgres, install_extension, open_folder, pg_config,  # noqa: E402
                     value, wait_until)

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


def start_cluster(cleanup: ExitStack, build: Path) -> Path:
    """Returns the page of the first site's host."""
    kept = open_folder(cleanup) / "lab"
    lab = cleanup.enter_context(subprocess.Popen(
        [build / "bin/spanclock-lab", "run", HERE / "sites.toml", "--quiet", "--keep", kept],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    cleanup.callback(lab.terminate)
    wait_until((kept / "logs/h1.log").exists, "the lab")
    server = tomllib.loads((kept / "cluster/servers/s1/server.toml").read_text())
    memory = Path(server["testing"]["software_clock"]).parent
    memory.chmod(0o755)
    page = memory / "pages/h1"
    subprocess.run([build / "bin/spanclock", "wait", "--ready", "--scope=site", "--page", page],
                   check=True, stdout=subprocess.DEVNULL)
    return page


def prepare(server: Postgres, scope: str) -> float:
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
        if scope == "none":
            return 0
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=BUILD)
    parser.add_argument("--scopes", nargs="+", default=["site", "cluster"])
    parser.add_argument("--skews", nargs="+", choices=SKEWS, default=list(SKEWS))
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument("--seconds", type=int, default=8, help="of each run")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    scopes = ["none", *args.scopes]

    with ExitStack() as cleanup:
        server = Postgres(cleanup, install_extension(cleanup, args.build),
                          start_cluster(cleanup, args.build),
                          f"max_connections = {args.clients + 10}", "shared_buffers = 1GB")
        print(f"{args.clients} clients; medians of {args.repeats} runs of {args.seconds} s\n\n"
              "| accounts | scope | half-width, ms | commits a second | range | cost |\n"
              "| --- | --- | --- | --- | --- | --- |", flush=True)
        for skew in args.skews:
            runs: dict[str, list[tuple[float, float]]] = {scope: [] for scope in scopes}
            for scope in scopes * args.repeats:
                runs[scope].append((prepare(server, scope),
                                    pgbench(server, skew, args.clients, args.seconds)))
            plain = statistics.median(rate for _, rate in runs["none"])
            for scope in scopes:
                widths, rates = zip(*runs[scope])
                rate = statistics.median(rates)
                print(f"| `{skew}` | {scope} | {statistics.median(widths):.2f} | {rate:,.0f} | "
                      f"{min(rates):,.0f} to {max(rates):,.0f} | {1 - rate / plain:.0%} |",
                      flush=True)


if __name__ == "__main__":
    main()
