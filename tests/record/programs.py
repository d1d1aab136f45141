"""The programs that long_cut.py runs on a `Rig`: a ledger, chains of tokens, `status`, and clients
of PostgreSQL. Each notes what it sent and got, and when by the machine's clock. None judges."""
import ctypes as c
import itertools
import json
import random
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from time import sleep
from typing import Any

import pg
import psycopg
from net import LIB, MS, raw
from rig import Rig

PREFIXES = "", "region_", "site_"
Reading = c.c_int64 * 6
Pair = c.c_int64 * 2


class Programs:
    def __init__(self, rig: Rig, scope: str, old_library: Path) -> None:
        """Stamps are taken in `scope`."""
        self.rig, self.scope = rig, scope
        self.libraries = {"new": LIB, "old": c.CDLL(str(old_library))}
        self.handles: dict[tuple[str, str, str], c.c_void_p] = {}
        self.threads: list[threading.Thread] = []
        self.over = threading.Event()
        self.ledger_lock = threading.Lock()  # whoever holds it stops the ledger
        self.calls = open(rig.D / "calls.jsonl", "w", buffering=1)
        self.calls_lock = threading.Lock()

    def run(self, program: Iterator[None], period_s: float) -> None:
        def steps() -> None:
            for _ in program:
                if self.over.wait(period_s):
                    return

        self.threads.append(threading.Thread(target=steps, daemon=True))
        self.threads[-1].start()

    def stop(self) -> None:
        self.over.set()
        for thread in self.threads:
            thread.join()

    def note(self, what: str, began: int, **facts: Any) -> None:
        line = json.dumps({"what": what, "a": began, "b": raw(), **facts})
        with self.calls_lock:
            print(line, file=self.calls)

    def handle(self, host: str, scope: str, library: str = "new") -> c.c_void_p:
        if (key := (host, scope, library)) not in self.handles:
            handle, page = c.c_void_p(), bytes(self.rig.M / f"{host}.page")
            error = self.libraries[library].spanclock_open_scope(
                page, scope.encode(), c.byref(handle))
            assert not error, (key, error)
            self.handles[key] = handle
        return self.handles[key]

    def ledger(self, hosts: list[str]) -> Iterator[None]:
        """Events in bursts, so that neighbours are closer than their spans are wide. Each is
        stamped in all scopes, on any host, by either release's library."""
        numbers, text = itertools.count(1), c.create_string_buffer(64)
        with open(self.rig.D / "ledger.jsonl", "w") as out:
            while True:
                with self.ledger_lock:
                    for host in random.choices(hosts, k=8):
                        name = random.choice(list(self.libraries))
                        library, readings = self.libraries[name], (Reading * 3)()
                        handle, began = self.handle(host, "site", name), raw()
                        library.spanclock_read_all(handle, readings)
                        event = {"host": host, "library": name, "a": began, "b": raw()}
                        for prefix, reading in zip(PREFIXES, readings):
                            if reading[5]:
                                library.spanclock_timescale_to_text(c.byref(reading, 16), text)
                                event[prefix + "earliest_ns"] = reading[0]
                                event[prefix + "latest_ns"] = reading[1]
                                event[prefix + "timescale"] = text.value.decode()
                        if any(reading[5] for reading in readings):
                            number = next(numbers)
                            print(json.dumps({"id": number, "seq": number, **event}), file=out)
                    out.flush()
                yield

    def chains(self, hosts: list[str]) -> Iterator[None]:
        """A token goes from a host to another, and on to a program with no agent. Its stamp is
        waited out on either. Then site a converts a token, which may be an old one."""
        remote, config = c.c_void_p(), bytes(self.rig.D / "c/hosts/a/remote.toml")
        assert not LIB.spanclock_remote_open_scope(
            config, self.scope.encode(), c.byref(remote), None, c.c_uint64(0))
        patience, zero = c.c_int64(1000 * MS), c.c_int64(0)
        tokens: list[tuple[bytes, int, int]] = []
        while True:
            first, second = (self.handle(host, self.scope) for host in random.sample(hosts, 2))
            ids, texts = (Pair * 3)(), [c.create_string_buffer(128) for _ in range(3)]
            wait: Callable[[c.c_int64], int] = random.choice([
                lambda time: LIB.spanclock_wait_past(first, time, patience),
                lambda time: LIB.spanclock_remote_wait_past(remote, time, patience)])
            began = raw()
            error = (LIB.spanclock_next_token(first, None, zero, ids[0], texts[0])
                     or LIB.spanclock_next_token(second, texts[0], zero, ids[1], texts[1])
                     or LIB.spanclock_remote_next_token(
                         remote, texts[1], patience, ids[2], texts[2])
                     or wait(c.c_int64(ids[2][0])))
            self.note("chain", began, error=error, stamps=[time for time, _ in ids])
            if not error:
                tokens.append((texts[0].value, began, raw()))
            if tokens:
                host = random.choice([host for host in hosts if self.rig.site[host] == "a"])
                self.convert(host, *random.choice([tokens[-1], random.choice(tokens)]))
            yield

    def convert(self, host: str, token: bytes, taken: int, past: int) -> None:
        for scope in {"cluster", "r1", "site"} - {self.scope}:
            bounds, began = Pair(), raw()
            error = LIB.spanclock_convert(self.handle(host, scope), token, bounds)
            self.note("convert", began, scope=scope, error=error, bounds=list(bounds),
                      taken=taken, past=past)

    def status(self) -> Iterator[None]:
        while True:
            began = raw()
            status = json.loads(self.rig.cli("status", "--json", t=1.5).stdout or "{}")
            self.note("status", began, scopes=status.get("scopes"), waits=status.get("waits"))
            yield

    def session(self, what: str, server: pg.Server,
                step: Callable[[psycopg.Connection[Any]], dict[str, Any]]) -> Iterator[None]:
        """It connects again after each error."""
        while True:
            began = raw()
            try:
                with server.connect() as db:
                    while True:
                        began = raw()
                        self.note(what, began, db=server.data.name, error=None, **step(db))
                        yield
            except psycopg.Error as error:
                self.note(what, began, db=server.data.name, error=error.sqlstate or "lost",
                          said=str(error)[:200])
                sleep(0.2)
                yield

    def commits(self, server: pg.Server, numbers: Iterator[int]) -> Iterator[None]:
        def commit(db: psycopg.Connection[Any]) -> dict[str, Any]:
            db.execute("INSERT INTO entries VALUES (%s)", [number := next(numbers)])
            return {"number": number}

        return self.session("commit", server, commit)

    def snapshots(self, server: pg.Server, clock: pg.Server) -> Iterator[None]:
        """At the present time of another server's host."""
        def snapshot(db: psycopg.Connection[Any]) -> dict[str, Any]:
            with clock.connect() as other:
                at = pg.present(other)
            db.execute("CALL spanclock.read_at(%s)", [at])
            rows = pg.one(db, "SELECT count(*) FROM entries JOIN spanclock.commits USING (txn)"
                              " WHERE stamp_ns <= %s", at)
            return {"at": at, "rows": rows}

        return self.session("snapshot", server, snapshot)
