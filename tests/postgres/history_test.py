#!/usr/bin/python3
"""Records what clients of two servers see while one of them crashes, and then checks the record.

The server `wide` releases early, and its stamps are far ahead of the truth. Its one busy counter
gives its commits an order that is known without stamps. The server `narrow` is the witness: a time
that it gives after a transaction has ended must be above all that the transaction wrote or saw.
"""

import itertools
import os
import random
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable

from fixtures import STAMPED, latest, snapshot
from psycopg import errors, OperationalError
from servers import Connection, Postgres, install_extension, run_lab, value, wait_until

CRASHES = 5
COUNT = """WITH counted AS (UPDATE counter SET n = n + 1 RETURNING n)
           INSERT INTO entries TABLE counted RETURNING amount"""


@dataclass
class History:
    # What a transaction wrote or saw of the counter, and the witness's time after its end.
    ends: list[tuple[int, int]] = field(default_factory=list)
    # The witness's time before a COMMIT was sent, and the count that it wrote.
    starts: list[tuple[int, int]] = field(default_factory=list)
    # A time, and what each server held at it.
    snapshots: list[tuple[int, list[int], list[int]]] = field(default_factory=list)


class Client:
    """Each action returns the highest count that it has seen."""

    def __init__(self, wide: Connection, narrow: Connection, history: History) -> None:
        self.wide, self.narrow, self.history = wide, narrow, history

    def count(self) -> int:
        before = value(self.narrow, "SELECT earliest_ns FROM spanclock.now()")
        count = int(value(self.wide, COUNT))
        self.history.starts.append((before, count))
        return count

    def count_under_locks(self) -> int:
        self.wide.execute("SET spanclock.early_release = off")
        count = self.count()
        self.wide.execute("RESET spanclock.early_release")
        return count

    def read(self) -> int:
        return int(value(self.wide, "TABLE counter"))

    def roll_back(self, statement: str) -> int:
        """Not with psycopg's transaction(), which takes a ROLLBACK that got no reply for done."""
        self.wide.execute("BEGIN")
        seen = int(value(self.wide, statement))
        self.wide.execute("ROLLBACK")
        return seen

    def read_and_roll_back(self) -> int:
        return self.roll_back("TABLE counter")

    def count_and_roll_back(self) -> int:
        return self.roll_back(COUNT) - 1

    def count_on_both(self) -> int:
        """The crash's recovery settles what this leaves prepared."""
        both = self.wide, self.narrow
        self.wide.execute("BEGIN")
        count = int(value(self.wide, COUNT))
        self.narrow.execute(f"BEGIN; INSERT INTO entries VALUES ({count})")
        stamp = max(value(db, "CALL spanclock.propose()") for db in both)
        for step in (f"CALL spanclock.commit_at({stamp})", f"PREPARE TRANSACTION '{count}'",
                     f"COMMIT PREPARED '{count}'"):
            for db in both:
                db.execute(step)
        return count

    def audit(self) -> int:
        at_ns = latest(random.choice([self.wide, self.narrow]))
        held = snapshot(self.wide, at_ns)
        self.narrow.execute("SET lock_timeout = '2s'")  # for a part that a crash left prepared
        self.history.snapshots.append((at_ns, held, snapshot(self.narrow, at_ns)))
        return max(held, default=0)


ACTIONS: list[Callable[[Client], int]] = [
    *[Client.count] * 6, Client.count_under_locks, Client.read, Client.read,
    Client.read_and_roll_back, Client.count_and_roll_back, Client.count_on_both, Client.audit]


class Histories(unittest.TestCase):
    def setUp(self) -> None:
        cleanup = self.enterContext(ExitStack())
        build = Path(os.environ["BUILD"])
        pages = run_lab(cleanup, build, Path(__file__).with_name("history.toml"),
                        {"h1": "cluster", "h2": "cluster"})
        program = install_extension(cleanup, build)
        self.narrow = Postgres(cleanup, program, pages[0])
        self.wide = Postgres(cleanup, program, pages[1], "shared_preload_libraries = spanclock")
        for server in self.narrow, self.wide:
            with server.connect() as db:
                db.execute("""CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster');
                              CREATE TABLE counter AS SELECT 0 AS n;
                              CREATE TABLE entries (amount int);
                              CALL spanclock.make_ledger('entries')""")
        with self.wide.connect() as db:
            db.execute("ALTER DATABASE postgres SET spanclock.early_release = on")
        self.history = History()

    def act_until_crash(self, first: int, crashed: threading.Event) -> None:
        try:
            with self.wide.connect() as wide, self.narrow.connect() as narrow:
                client = Client(wide, narrow, self.history)
                for action in itertools.islice(itertools.cycle(ACTIONS), first, None):
                    seen = action(client)
                    self.history.ends.append((seen, latest(narrow)))
        except (OperationalError, errors.LockNotAvailable):
            if not crashed.is_set():
                raise

    def settle_prepared(self) -> None:
        """`wide` prepares first and commits first."""
        with self.wide.connect() as wide, self.narrow.connect() as narrow:
            for (name,) in wide.execute("SELECT gid FROM pg_prepared_xacts").fetchall():
                whole = value(narrow, "SELECT count(*) FROM pg_prepared_xacts WHERE gid = %s", name)
                wide.execute(f"{'COMMIT' if whole else 'ROLLBACK'} PREPARED '{name}'")
            for (name,) in narrow.execute("SELECT gid FROM pg_prepared_xacts").fetchall():
                narrow.execute(f"COMMIT PREPARED '{name}'")

    def record(self) -> None:
        for _ in range(CRASHES):
            crashed = threading.Event()
            enough = len(self.history.ends) + random.randint(150, 250)
            with ThreadPoolExecutor(len(ACTIONS)) as pool:
                clients = [pool.submit(self.act_until_crash, first, crashed)
                           for first in range(len(ACTIONS))]
                try:
                    wait_until(lambda: len(self.history.ends) > enough, "the clients")
                finally:
                    crashed.set()
                    self.wide.crash()
            for client in clients:
                client.result()
            self.wide.start()
            with self.wide.connect() as db:
                db.execute("CALL spanclock.reopen_last_restart()")
            self.settle_prepared()

    def test_order_and_snapshots_hold_through_crashes(self) -> None:
        self.record()
        wide, narrow = (self.enterContext(server.connect()) for server in (self.wide, self.narrow))
        stamps, halves = ({count: stamp for count, stamp in db.execute(
            f"SELECT amount, stamp_ns FROM {STAMPED} ORDER BY amount")} for db in (wide, narrow))

        self.assertEqual(list(stamps), list(range(1, value(wide, "TABLE counter") + 1)))
        fallen = [n for n in stamps if n > 1 and stamps[n] <= stamps[n - 1]]
        self.assertEqual(fallen, [], "stamped no higher than the commit that they overwrote")
        early = [(seen, end) for seen, end in self.history.ends if seen and end <= stamps[seen]]
        self.assertEqual(early, [], "ended before what they saw was past")
        late = [count for before, count in self.history.starts if stamps[count] < before]
        self.assertEqual(late, [], "stamped before they began")
        self.assertGreater(len(halves), CRASHES)
        self.assertEqual(halves, {count: stamps[count] for count in halves})
        self.assertGreater(len(self.history.snapshots), CRASHES)
        for at_ns, on_wide, on_narrow in self.history.snapshots:
            self.assertEqual(on_wide, [n for n, stamp in stamps.items() if stamp <= at_ns])
            self.assertEqual(on_narrow, [n for n in halves if n in on_wide])


if __name__ == "__main__":
    unittest.main()
