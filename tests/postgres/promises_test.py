#!/usr/bin/python3
"""Checks what docs/postgres.md promises of early release, on a record of clients under faults.

Two primaries release early, on hosts whose stamps are 10 and 400 ms ahead of the truth. Each has a
standby on a narrow host. Their agents pause (promises.toml), statements are cancelled, sessions and
servers are killed, and standbys are promoted. $SECONDS_OF_FAULTS makes a longer run.
"""

import bisect
import itertools
import os
import random
import signal
import subprocess
import threading
import time
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Callable, Iterator

import psycopg
from promise_clients import (EARLY_WRITES, READS, SCHEMA, SLOW_WRITES, STAMPED, Client, Outcome,
                             Site, Transaction, Witness)
from servers import Connection, Postgres, install_extension, pg_config, run_lab, value, wait_until

SECONDS = float(os.environ.get("SECONDS_OF_FAULTS", 35))


def broken_promises(history: list[Transaction], stamps: dict[int, int],
                    overwrote: dict[int, int]) -> Iterator[tuple[str, object]]:
    """`stamps` and `overwrote` are by token, from the ledgers as they are in the end."""
    hidden = {token for txn in history if txn.keeps_locks for token in txn.wrote}
    for txn in history:
        kept = [token for token in txn.wrote if token in stamps]
        if txn.outcome == Outcome.COMMITTED and kept != txn.wrote:
            yield "a commit stays", txn
        if txn.outcome == Outcome.ROLLED_BACK and kept or any(t in stamps for t in txn.undid):
            yield "what was rolled back is gone", txn
        if len({stamps.get(token) for token in txn.wrote}) > 1:
            yield "all the parts of a transaction have one stamp", txn
        if any(token not in stamps for token in txn.saw):
            yield "what was seen stays", txn
        if any(token in hidden and stamps.get(token, 0) >= txn.time_of_read for token in txn.saw):
            yield "a commit that keeps its locks is hidden until it is past", txn
        if txn.ended and highest_stamp(txn, stamps) >= txn.time_of_end:
            yield "no transaction ends until all that it wrote or saw is past", txn

    ends = sorted((txn.ended, highest_stamp(txn, stamps)) for txn in history if txn.ended)
    highest = [0]
    for _, stamp in ends:
        highest.append(max(highest[-1], stamp))
    for txn in history:
        before = highest[bisect.bisect(ends, (txn.asked,))]
        if any(stamps[token] <= before for token in txn.wrote if token in stamps):
            yield "whatever starts after a transaction has ended gets a higher stamp", txn
        if txn.snapshot:
            at_ns, held = txn.snapshot
            if at_ns < before:
                yield "a snapshot holds every commit that had returned", at_ns
            if changed := set(held) ^ {token for token in stamps if stamps[token] <= at_ns}:
                yield "a snapshot is final", (at_ns, changed)

    for token, old in overwrote.items():
        if old and stamps.get(old, 2**63) >= stamps[token]:
            yield "a snapshot that holds a commit holds what that overwrote", (token, old)


def highest_stamp(txn: Transaction, stamps: dict[int, int]) -> int:
    return max((stamps.get(token, 0) for token in txn.wrote + txn.saw), default=0)


def signal_a_session(server: Postgres, how: str) -> None:
    with suppress(psycopg.OperationalError), server.connect("template1") as db:
        db.execute(f"""SELECT pg_{how}_backend((SELECT pid FROM pg_stat_activity
            WHERE backend_type = 'client backend' AND datname = 'postgres'
            ORDER BY random() LIMIT 1))""")


def cancel(server: Postgres) -> None:
    signal_a_session(server, "cancel")


def terminate(server: Postgres) -> None:
    signal_a_session(server, "terminate")


def kill_backend(server: Postgres) -> None:
    """The postmaster then ends the others, and recovers with new shared memory."""
    with suppress(psycopg.OperationalError), server.connect("template1") as db:
        os.kill(db.info.backend_pid, signal.SIGKILL)


def kill_postmaster(server: Postgres) -> None:
    """Its backends live on for a while, and until they are gone no other postmaster starts."""
    def is_back() -> bool:
        if server.process.poll() is not None:
            server.process = subprocess.Popen([server.program, "-D", server.folder], **server.owner)
        return subprocess.call([pg_config("--bindir") / "pg_isready", "-q", "-d",
                                server.conninfo()]) == 0

    server.process.kill()
    server.process.wait()
    wait_until(is_back, "the postmaster")


def create_schema(db: Connection) -> bool:
    """The scenario's pauses have begun by now, and in one of them the clock refuses."""
    with suppress(psycopg.errors.SystemError):
        db.execute(SCHEMA)
        return True
    return False


class Promises(unittest.TestCase):
    def setUp(self) -> None:
        cleanup = self.enterContext(ExitStack())
        build = Path(os.environ["BUILD"])
        narrow, *wide = run_lab(cleanup, build, Path(__file__).with_name("promises.toml"),
                                dict.fromkeys(["h1", "h2", "h3"], "cluster"))
        self.witness = Witness(build, narrow)
        program = install_extension(cleanup, build)
        self.sites = []
        for page in wide:
            # A kill loses nothing that was written, and without fsync a restart is quick.
            primary = Postgres(cleanup, program, page, "shared_preload_libraries = spanclock",
                               "fsync = off", "wal_keep_size = 256MB",
                               "wal_retrieve_retry_interval = 20ms")
            with primary.connect() as db:
                wait_until(lambda: create_schema(db), "the clock")
                db.execute("ALTER DATABASE postgres SET spanclock.early_release = on")
            self.sites.append(Site(primary, Postgres(cleanup, program, narrow, standby_of=primary)))

    def record(self, faults: Callable[[], None]) -> list[Transaction]:
        done = threading.Event()

        def work(server: Callable[[], Postgres], kinds: list[Callable[[Client], None]],
                 rest_s: float) -> list[Transaction]:
            client = Client(server, self.sites, self.witness)
            while not done.wait(random.uniform(0, rest_s)):
                client.run(random.choice(kinds))
            client.close()
            return client.history

        def crew(site: Site) -> Iterator[tuple[object, ...]]:
            yield from [(lambda: site.primary, EARLY_WRITES, 0.02)] * 5
            yield from [(lambda: site.primary, READS, 0.02)] * 5
            yield from [(lambda: site.standby, READS, 0.02)] * 4
            yield lambda: site.primary, SLOW_WRITES, 2
            yield lambda: site.primary, [Client.read_a_snapshot], 0.1

        jobs = [job for site in self.sites for job in crew(site)]
        with ThreadPoolExecutor(len(jobs)) as pool:
            clients = [pool.submit(work, *job) for job in jobs]  # type: ignore[arg-type]
            try:
                faults()
            finally:
                done.set()
        return [txn for client in clients for txn in client.result()]

    def ledgers(self) -> Iterator[tuple[int, ...]]:
        for site in self.sites:
            site.primary.wait_ready()  # it may be recovering from the last kill
            with site.primary.connect() as db:
                db.execute("BEGIN")  # whose end would need a clock that may be refusing
                self.assertEqual(value(db, "SELECT count(*) FROM entries"),
                                 value(db, f"SELECT count(DISTINCT token) FROM {STAMPED}"))
                yield from db.execute(f"SELECT token, stamp_ns, overwrote FROM {STAMPED}")
                db.close()

    def check(self, history: list[Transaction]) -> None:
        rows = list(self.ledgers())
        stamps = {token: stamp for token, stamp, _ in rows}
        broken = list(broken_promises(history, stamps, {token: old for token, _, old in rows}))
        self.assertFalse(broken[:3], Counter(promise for promise, _ in broken))

        # The record proves something only if clients saw rows that were not yet past.
        exposed = Counter(txn.kind for txn in history if txn.ended and any(
            stamps[token] > txn.time_of_read for token in txn.saw))
        outcomes = Counter(txn.outcome.name for txn in history)
        snapshots = sum(txn.snapshot is not None for txn in history)
        print(f"{dict(outcomes)}; {exposed.total()} saw rows early; {snapshots} snapshots")
        for kinds in READS, EARLY_WRITES:
            self.assertGreater(sum(exposed[kind.__name__] for kind in kinds), 0)
        self.assertEqual(len(outcomes), len(Outcome))
        self.assertGreater(snapshots, 0)

    def test_through_cancels_kills_and_refusals(self) -> None:
        def faults() -> None:
            servers = [server for site in self.sites for server in (site.primary, site.standby)]
            kills = itertools.cycle(itertools.product([kill_backend, kill_postmaster], servers))
            deadline = time.monotonic() + SECONDS
            while time.monotonic() < deadline:
                for fault in random.choices([cancel, terminate], [4, 1], k=30):
                    fault(random.choice(servers))
                    time.sleep(0.03)
                kill, server = next(kills)
                kill(server)
                # This server alone can be back before the stamps that it released are past.
                kill_backend(self.sites[-1].primary)

        self.check(self.record(faults))

    def test_through_failovers_to_synchronous_standbys(self) -> None:
        for site in self.sites:
            with site.primary.connect("template1") as db:
                db.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
                db.execute("SELECT pg_reload_conf()")
                wait_until(lambda: value(db, """SELECT count(*) FROM pg_stat_replication
                                                WHERE sync_state = 'sync'"""), "the standby")

        def faults() -> None:
            time.sleep(3)
            for site in reversed(self.sites):
                with site.standby.connect("template1") as db:
                    site.primary.crash()
                    db.execute("SELECT pg_promote(false)")
                    wait_until(lambda: not value(db, "SELECT pg_is_in_recovery()"), "the promotion")
                site.primary = site.standby
                time.sleep(2)

        self.check(self.record(faults))


if __name__ == "__main__":
    unittest.main()
