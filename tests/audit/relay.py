"""A UDP forwarder on loopback that delays, drops and replays packets, as its rules say.

Each node has a real address and a public one, which the relay holds. Both end in the node's number.
Rules come as lines of JSON on standard input, and each is answered with a line.
"""

import heapq
import json
import os
import random
import select
import socket
import sys
import time
from typing import Any

Address = tuple[str, int]
OUTSIDE = 254  # commands and remote readers
IDLE_SECONDS = 20.0


def number_of(address: Address) -> int:
    return OUTSIDE if address[0] == "127.0.0.1" else int(address[0].rsplit(".", 1)[1])


def seconds() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


class Relay:
    def __init__(self, real: str, public: str, port: int, servers: int) -> None:
        self.public = public
        self.poller = select.epoll()
        self.poller.register(0, select.EPOLLIN)
        self.stand_ins: dict[Address, socket.socket] = {}
        self.owners: dict[int, Address] = {}
        self.last_used: dict[Address, float] = {}
        self.held: list[tuple[float, Address, Address, bytes]] = []
        self.rules: dict[str, Any] = {"links": {}, "jitter": 0, "replay": 0}
        self.input = b""
        for number in range(1, servers + 1):
            for each in (port, port + 1):
                self.open((f"{real}.{number}", each), each)

    def open(self, real: Address, port: int) -> None:
        stand_in = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        stand_in.bind((f"{self.public}.{number_of(real)}", port))
        self.stand_ins[real] = stand_in
        self.owners[stand_in.fileno()] = real
        self.poller.register(stand_in, select.EPOLLIN)

    def close_idle(self) -> None:
        for real, used in list(self.last_used.items()):
            if seconds() - used > IDLE_SECONDS:
                del self.last_used[real]
                with self.stand_ins.pop(real) as stand_in:
                    del self.owners[stand_in.fileno()]

    def receive(self, to: Address) -> None:
        try:
            data, source = self.stand_ins[to].recvfrom(2048)
        except BlockingIOError:
            return
        if source not in self.stand_ins:
            self.open(source, 0)
            self.last_used[source] = 0
        now = seconds()
        if source in self.last_used:
            self.last_used[source] = now
        delay, loss = self.rules["links"].get(f"{number_of(source)}>{number_of(to)}", (0, 0))
        if random.random() < loss:
            return
        if random.random() < 0.5:
            delay += random.random() * self.rules["jitter"]
        heapq.heappush(self.held, (now + delay, source, to, data))
        if random.random() < self.rules["replay"]:
            heapq.heappush(self.held, (now + delay + 4 * random.random() ** 3, source, to, data))

    def deliver(self) -> None:
        while self.held and self.held[0][0] <= seconds():
            _, source, to, data = heapq.heappop(self.held)
            if source in self.stand_ins:
                self.stand_ins[source].sendto(data, to)

    def take_rules(self) -> bool:
        more = os.read(0, 1 << 16)
        self.input += more
        if self.input.endswith(b"\n"):
            self.rules = json.loads(self.input)
            self.input = b""
            print("done", flush=True)
        return bool(more)

    def run(self) -> None:
        swept = seconds()
        while True:
            # Only select takes a timeout finer than a millisecond.
            wait = max(self.held[0][0] - seconds(), 0) if self.held else 1
            select.select([self.poller], [], [], wait)
            for ready, _ in self.poller.poll(0):
                if ready != 0:
                    self.receive(self.owners[ready])
                elif not self.take_rules():
                    return
                self.deliver()
            self.deliver()
            if seconds() - swept > 1:
                self.close_idle()
                swept = seconds()


if __name__ == "__main__":
    Relay(sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])).run()
