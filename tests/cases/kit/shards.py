"""Two shards of examples/shards with a slow link between them, and clients that keep a record."""

import asyncio
import random
import socket
import subprocess
import time
from typing import Awaitable, Callable

from serializable import Transaction
from world import World

REGIONS = ("east", "west")
Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Ledger:
    """The shard of each region runs on the host of that name. `delay_ms` is from each region."""

    def __init__(self, w: World, program: str, delay_ms: dict[str, float], accounts: int) -> None:
        self.w, self.program, self.delay_ms, self.accounts = w, program, delay_ms, accounts
        self.record: list[Transaction] = []
        self.errors: list[str] = []
        self.places: dict[str, tuple[str, int]] = {}
        self.over = False
        self.clients = 2 * [self.local_commits] + [self.global_commit] + 6 * [self.snapshot]
        self.breaks = 0.0  # the chance that a message between the shards breaks their connection
        self.total = 0  # of all balances, at the end

    def run(self, meanwhile: Callable[[], object]) -> None:
        """Returns once `meanwhile` has, and every transaction has ended."""
        try:
            asyncio.run(self.play(meanwhile))
        finally:
            self.w.kill(*(f"shard-{region}" for region in REGIONS))

    async def play(self, meanwhile: Callable[[], object]) -> None:
        for region in REGIONS:
            with socket.create_server((f"{self.w.real}.{self.w.number(region)}", 0)) as probe:
                self.places[region] = probe.getsockname()
        for region, other in (REGIONS, REGIONS[::-1]):
            link = await asyncio.start_server(self.link(region, other), f"{self.w.real}.200")
            places = {region: self.places[region], other: link.sockets[0].getsockname()}
            words = [f"{name}={ip}:{port}" for name, (ip, port) in places.items()]
            shard = self.w.procs[f"shard-{region}"] = subprocess.Popen(
                [self.program, region, "site", *words],
                env={"SPANCLOCK_PAGE": str(self.w.shm / f"{region}.page")},
                stderr=subprocess.PIPE,
            )
            assert shard.stderr and shard.stderr.readline() == b"ready\n"
        clients = asyncio.gather(*map(self.client, self.clients))
        await asyncio.to_thread(meanwhile)
        self.over = True
        await clients
        self.breaks = 0.0
        shard = await asyncio.open_connection(*self.places[REGIONS[0]])
        await self.ask(shard, "read", [x for y in REGIONS for x in self.pick(y, self.accounts)])
        self.total = sum(amount for _, amount in self.record[-1].seen.values())
        shard[1].close()

    def link(self, near: str, far: str) -> Callable[..., Awaitable[None]]:
        async def carry(source: Stream, sink: Stream, delay_ms: float) -> None:
            while data := await source[0].read(4096):
                if random.random() < self.breaks:
                    source[1].close()
                    break
                asyncio.get_running_loop().call_later(delay_ms / 1000, sink[1].write, data)
            asyncio.get_running_loop().call_later(delay_ms / 1000, sink[1].close)

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            here, there = (reader, writer), await asyncio.open_connection(*self.places[far])
            try:
                await asyncio.gather(
                    carry(here, there, self.delay_ms[near]), carry(there, here, self.delay_ms[far])
                )
            except (ConnectionError, asyncio.CancelledError):
                writer.close()

        return serve

    async def client(self, work: Callable[[dict[str, Stream]], Awaitable[None]]) -> None:
        shards = {x: await asyncio.open_connection(*self.places[x]) for x in REGIONS}
        while not self.over:
            await work(shards)
            await asyncio.sleep(random.uniform(0, 0.04))
        for _, writer in shards.values():
            writer.close()

    def pick(self, region: str, count: int) -> list[str]:
        return [f"{region}/{n}" for n in random.sample(range(self.accounts), count)]

    async def local_commits(self, shards: dict[str, Stream]) -> None:
        """A client is near both regions, as no network allows. So it tests real-time order."""
        for region in random.sample(REGIONS, 2):
            await self.ask(shards[region], "move", self.pick(region, 2))

    async def global_commit(self, shards: dict[str, Stream]) -> None:
        first, second = random.sample(REGIONS, 2)
        await self.ask(shards[first], "move", self.pick(first, 1) + self.pick(second, 1))

    async def snapshot(self, shards: dict[str, Stream]) -> None:
        accounts = [x for region in REGIONS for x in self.pick(region, random.choice((1, 2, 4)))]
        await self.ask(shards[random.choice(REGIONS)], "read", accounts)

    async def ask(self, shard: Stream, verb: str, accounts: list[str]) -> None:
        amount = random.randrange(1, 1000)
        changes = dict(zip(accounts, (-amount, amount))) if verb == "move" else {}
        began = time.monotonic_ns()
        shard[1].write(f"{verb} {' '.join(accounts)} {amount if changes else ''}\n".encode())
        answer = (await shard[0].readline()).decode()
        ended = time.monotonic_ns()
        kind, *balances = answer.split()
        if kind in ("error:", "committed"):
            self.errors.append(answer)
            return
        pairs = (balance.split(":") for balance in balances)
        seen = {x: (int(a), int(b)) for x, (a, b) in zip(accounts, pairs, strict=True)}
        self.record.append(Transaction(began, ended, kind, changes, seen))
