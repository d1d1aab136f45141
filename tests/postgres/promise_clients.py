"""Clients that record what they ask and get, for promises_test.py.

Each write has a token of its own. It puts that in one of a few busy rows, and adds it to the ledger
beside the token that it overwrote. So whatever a client reads names the commits that it saw.
"""

import ctypes
import itertools
import random
import time
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path
from typing import Callable

import psycopg
from psycopg import errors
from servers import Connection, Postgres, value

BUSY_ROWS = 4
SCHEMA = f"""
    CREATE EXTENSION spanclock; CALL spanclock.use_scope('cluster');
    CREATE TABLE busy AS SELECT generate_series(1, {BUSY_ROWS}) AS id, 0 AS token, 0 AS overwrote;
    CREATE TABLE entries (token int, overwrote int);
    CALL spanclock.make_ledger('entries');
    CREATE FUNCTION write(int, int) RETURNS int LANGUAGE sql AS $$
        WITH new AS (UPDATE busy SET token = $2, overwrote = token WHERE id = $1 RETURNING *)
        INSERT INTO entries SELECT token, overwrote FROM new RETURNING overwrote $$;
    CREATE PROCEDURE write_twice(int, int, int, INOUT int) LANGUAGE plpgsql AS $$
        BEGIN PERFORM write($1, $2); COMMIT; $4 := write($1, $3); END $$"""
READ = "SELECT token FROM busy"
STAMPED = "entries JOIN spanclock.commits USING (txn)"


class Witness:
    """The clock of a host whose spans are narrow."""

    def __init__(self, build: Path, page: Path) -> None:
        self.library = ctypes.PyDLL(str(build / "lib/libspanclock.so"))  # which keeps the GIL
        self.clock = ctypes.c_void_p()
        assert self.library.spanclock_open(bytes(page), ctypes.byref(self.clock)) == 0

    def now(self) -> tuple[int, int]:
        span = (ctypes.c_int64 * 2)()
        assert self.library.spanclock_now(self.clock, span) == 0
        return span[0], span[1]


class Outcome(Enum):
    COMMITTED = 1
    ROLLED_BACK = 2
    UNKNOWN = 3  # the connection was lost, so the client never saw it end


@dataclass
class Transaction:
    kind: str
    wrote: list[int] = field(default_factory=list)
    undid: list[int] = field(default_factory=list)  # by ROLLBACK TO
    saw: list[int] = field(default_factory=list)
    outcome: Outcome = Outcome.UNKNOWN
    keeps_locks: bool = False  # through its wait
    snapshot: tuple[int, list[int]] | None = None  # a time, and the tokens on all primaries then
    # By the machine's monotonic clock: before COMMIT or propose was sent, and after the last reply.
    asked: int = 0
    ended: int = 0
    # The witness's latest edge, after the last read and after the last reply.
    time_of_read: int = 0
    time_of_end: int = 0


@dataclass
class Site:
    """A failover changes which server is which."""

    primary: Postgres
    standby: Postgres


class Client:
    """Each kind of transaction is a method. `db` is its server, and `sites` are all of them."""

    tokens = itertools.count(1)

    def __init__(self, server: Callable[[], Postgres], sites: list[Site], witness: Witness) -> None:
        self.server, self.sites, self.witness = server, sites, witness
        self.connections: dict[Postgres, Connection] = {}
        self.history: list[Transaction] = []

    def connection(self, server: Postgres) -> Connection:
        if server not in self.connections or self.connections[server].closed:
            self.connections[server] = server.connect()
            self.connections[server].prepare_threshold = None  # or it sends commands of its own
        return self.connections[server]

    def close(self) -> None:
        for connection in self.connections.values():
            connection.close()

    def run(self, kind: "Callable[[Client], None]") -> None:
        self.txn = txn = Transaction(kind.__name__, asked=time.monotonic_ns())
        try:
            self.db = self.connection(self.server())
            try:
                kind(self)
                if txn.outcome == Outcome.UNKNOWN:
                    txn.outcome = Outcome.COMMITTED
            except (errors.QueryCanceled, errors.SystemError, errors.DivisionByZero,
                    errors.SnapshotTooOld, errors.SerializationFailure):
                self.roll_back_all()
            txn.time_of_end, txn.ended = self.witness.now()[1], time.monotonic_ns()
        except psycopg.OperationalError as error:
            if error.sqlstate and not error.sqlstate.startswith("57"):  # not a lost session
                raise
            txn.outcome = Outcome.UNKNOWN
            self.close()
            time.sleep(0.005)
        if txn.wrote or txn.saw or txn.snapshot:
            self.history.append(txn)

    def roll_back_all(self) -> None:
        for db in list(self.connections.values()):
            while not db.closed and db.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
                with suppress(errors.QueryCanceled):
                    db.execute("ROLLBACK")
        self.txn.outcome = Outcome.ROLLED_BACK

    def see(self, statement: str, db: Connection | None = None) -> None:
        self.note([row[0] for row in (db or self.db).execute(statement)])

    def note(self, tokens: list[int]) -> None:
        self.txn.time_of_read = self.witness.now()[1]
        self.txn.saw += filter(None, tokens)

    def write(self, db: Connection | None = None) -> None:
        self.txn.wrote.append(next(self.tokens))
        self.see(f"SELECT write({random.randint(1, BUSY_ROWS)}, {self.txn.wrote[-1]})", db)

    def end(self, statement: str = "COMMIT") -> None:
        self.txn.asked = time.monotonic_ns()
        if self.db.execute(statement).statusmessage == "ROLLBACK":
            self.txn.outcome = Outcome.ROLLED_BACK

    def write_in_one_statement(self) -> None:
        self.write()

    def write_and_commit(self) -> None:
        self.db.execute("BEGIN; SET LOCAL synchronous_commit = off")
        self.write()
        self.end()

    def write_and_roll_back(self) -> None:
        self.db.execute("BEGIN")
        self.write()
        self.end("ROLLBACK")

    def write_under_locks(self) -> None:
        self.txn.keeps_locks = True
        self.db.execute("BEGIN; SET LOCAL spanclock.early_release = off")
        self.write()
        self.end()

    def write_around_a_savepoint(self) -> None:
        self.db.execute("BEGIN; SAVEPOINT s")
        self.write()
        self.txn.undid.append(self.txn.wrote.pop())
        self.db.execute("ROLLBACK TO s")
        if random.random() < 0.5:
            self.write()
        self.end()

    def write_in_a_procedure(self) -> None:
        """An error may follow its first commit, so that one's outcome is never known."""
        first = Transaction(self.txn.kind, wrote=[next(self.tokens)], asked=self.txn.asked)
        self.history.append(first)
        self.txn.wrote.append(next(self.tokens))
        self.see(f"CALL write_twice(1, {first.wrote[0]}, {self.txn.wrote[0]}, NULL)")

    def write_everywhere(self) -> None:
        """Its tokens are the parts of one transaction."""
        self.txn.keeps_locks = True
        dbs = [self.connection(site.primary) for site in self.sites]
        for db in dbs:
            db.execute("BEGIN")
            self.write(db)
        self.txn.asked = time.monotonic_ns()
        stamp = max(value(db, "CALL spanclock.propose()") for db in dbs)
        name = f"'{self.txn.wrote[0]}'"
        verdict = "ROLLBACK"
        try:
            for step in f"CALL spanclock.commit_at({stamp})", f"PREPARE TRANSACTION {name}":
                for db in dbs:
                    db.execute(step)
            verdict = "COMMIT"
        except psycopg.Error:
            self.close()
            raise psycopg.OperationalError from None
        finally:
            for site in self.sites:
                self.resolve(site, f"{verdict} PREPARED {name}")

    def resolve(self, site: Site, statement: str) -> None:
        deadline = time.monotonic() + 60
        while True:
            try:
                with suppress(errors.UndefinedObject):
                    self.connection(site.primary).execute(statement)
                return
            except (psycopg.OperationalError, errors.ReadOnlySqlTransaction):
                assert time.monotonic() < deadline, statement
                time.sleep(0.01)

    def read_in_one_statement(self) -> None:
        self.see(READ)

    def read_with_parameters(self) -> None:
        self.note([row[0] for row in self.db.execute(f"{READ} WHERE id > %s", [0])])

    def read_only(self) -> None:
        level = random.choice(["READ COMMITTED", "REPEATABLE READ"])
        self.db.execute(f"BEGIN ISOLATION LEVEL {level} READ ONLY")
        self.see(READ)
        time.sleep(random.uniform(0, 0.05))
        self.see(READ)
        self.end(random.choice(["COMMIT", "ROLLBACK"]))

    def read_and_fail(self) -> None:
        self.db.execute(random.choice(["BEGIN", "BEGIN; SAVEPOINT s"]))
        self.see(READ)
        self.db.execute("SELECT 1 / 0")

    def read_in_a_savepoint(self) -> None:
        self.db.execute("BEGIN; SAVEPOINT s")
        self.see(READ)
        self.db.execute("ROLLBACK TO s")
        self.end()

    def read_by_cursor(self) -> None:
        self.db.execute(f"BEGIN; DECLARE c CURSOR FOR {READ}")
        self.see("FETCH ALL c")
        self.end()

    def read_by_held_cursor(self) -> None:
        """The rows are fetched after the transaction that read them."""
        self.db.execute(f"CLOSE ALL; DECLARE held CURSOR WITH HOLD FOR {READ}")
        self.see("FETCH ALL held")

    def read_by_copy(self) -> None:
        with self.db.cursor().copy("COPY busy (token) TO STDOUT") as copy:
            rows = list(copy.rows())
        self.note([int(row[0]) for row in rows])

    def read_in_parallel(self) -> None:
        self.db.execute("BEGIN; SET LOCAL force_parallel_mode = on")
        self.see(READ)
        self.end()

    def read_and_chain(self) -> None:
        """The transaction that the chain begins reads nothing, so its end waits for nothing."""
        self.db.execute("BEGIN")
        self.see(READ)
        self.db.execute("COMMIT AND CHAIN")
        self.end()

    def read_locked_rows(self) -> None:
        self.db.execute("BEGIN")
        self.see(f"{READ} WHERE id = {random.randint(1, BUSY_ROWS)} FOR SHARE")
        self.end("ROLLBACK")

    def read_a_snapshot(self) -> None:
        at_ns = value(self.db, "SELECT latest_ns FROM spanclock.now()")
        held = []
        for site in random.sample(self.sites, len(self.sites)):
            db = self.connection(site.primary)
            db.execute(f"CALL spanclock.read_at({at_ns})")
            held += value(db, f"""SELECT coalesce(array_agg(token), '{{}}') FROM {STAMPED}
                                  WHERE stamp_ns <= {at_ns}""")
        self.txn.snapshot = at_ns, held


READS = [Client.read_in_one_statement, Client.read_with_parameters, Client.read_only,
         Client.read_and_fail, Client.read_in_a_savepoint, Client.read_by_cursor,
         Client.read_by_held_cursor, Client.read_by_copy, Client.read_in_parallel,
         Client.read_and_chain]
EARLY_WRITES = [Client.write_in_one_statement, Client.write_and_commit, Client.write_and_roll_back,
                Client.write_around_a_savepoint, Client.write_in_a_procedure,
                Client.read_locked_rows]
SLOW_WRITES = [Client.write_under_locks, Client.write_everywhere]
