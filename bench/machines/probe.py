#!/usr/bin/env python3
"""What hop plain exchanges allow on your machines, to set beside a run of `spanclock-lab machine`.

  probe.py echo PORT                              on each server
  probe.py ask PORT SECONDS FILE SERVER...        on each machine of hosts, with its site's servers
  probe.py limit FILE...                          afterwards

`limit` is the hop of a host that asks 50 times a second and keeps the second-best round trip,
aged at the default drift bound. The kernel stamps arrivals, and the echo's own time is taken off.
"""

import argparse
import random
import select
import socket
import statistics
import struct
import time

RATE = 50
DRIFT = 350e-6
SO_TIMESTAMPNS = 35
PACKET = struct.Struct("qq")  # the request's departure, and how long the echo held it
SIZE = 352  # of a host's request


def stamping_socket(port: int) -> socket.socket:
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    sock.bind(("", port))
    return sock


def receive(sock: socket.socket) -> tuple[int, int, int, tuple[str, int]]:
    """The packet's two fields, its arrival and its sender."""
    data, control, _, sender = sock.recvmsg(SIZE, socket.CMSG_SPACE(16))
    seconds, nanoseconds = struct.unpack("qq", control[0][2])
    sent, held = PACKET.unpack_from(data.ljust(PACKET.size, b"\0"))
    return sent, held, seconds * 10**9 + nanoseconds, sender


def echo(port: int) -> None:
    sock = stamping_socket(port)
    while True:
        sent, _, arrived, sender = receive(sock)
        sock.sendto(PACKET.pack(sent, time.time_ns() - arrived).ljust(SIZE, b"\0"), sender)


def ask(port: int, seconds: float, path: str, names: list[str]) -> None:
    sock = stamping_socket(0)
    servers = [socket.gethostbyname(name) for name in names]
    end = time.monotonic() + seconds
    due = time.monotonic()
    with open(path, "w") as out:
        while due < end:
            if select.select([sock], [], [], max(due - time.monotonic(), 0))[0]:
                sent, held, arrived, sender = receive(sock)
                print(sender[0], arrived // 1000, (arrived - sent - held) // 1000, file=out)
            else:
                server = (random.choice(servers), port)
                sock.sendto(PACKET.pack(time.time_ns(), 0).ljust(SIZE, b"\0"), server)
                due = max(due + 1 / RATE, time.monotonic())


def hops_ms(path: str) -> list[float]:
    """Just before each reply, from the third second on."""
    best: dict[str, float] = {}  # each server's half round trip, aged back to time 0
    hops = []
    with open(path) as lines:
        rows = [(server, int(at), int(trip)) for server, at, trip in map(str.split, lines)]
    for server, at, trip in rows:
        aging = DRIFT * (at - rows[0][1])
        if len(best) >= 2 and at - rows[0][1] > 2_000_000:
            hops.append((sorted(best.values())[1] + aging) / 1000)
        best[server] = min(best.get(server, float("inf")), trip / 2 - aging)
    return hops


def limit(paths: list[str]) -> None:
    machines = [hops for hops in map(hops_ms, paths) if hops]
    median = statistics.median(hop for hops in machines for hop in hops)
    widest = max(hop for hops in machines for hop in hops)
    print(f"{len(machines)} machines: hop median {median:.2f} ms, widest {widest:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("echo")
    command.add_argument("port", type=int)
    command.set_defaults(run=echo)
    command = commands.add_parser("ask")
    command.add_argument("port", type=int)
    command.add_argument("seconds", type=float)
    command.add_argument("path")
    command.add_argument("names", nargs="+")
    command.set_defaults(run=ask)
    command = commands.add_parser("limit")
    command.add_argument("paths", nargs="+")
    command.set_defaults(run=limit)
    arguments = vars(parser.parse_args())
    arguments.pop("run")(**arguments)


if __name__ == "__main__":
    main()
