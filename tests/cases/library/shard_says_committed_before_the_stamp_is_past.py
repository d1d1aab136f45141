"""Right (L94, L96): the shards' history is strictly serializable, so a read that begins after a
transfer was answered `committed` holds that transfer.
Trigger: the TCP link between the shards breaks as the second phase begins. The coordinator's host
is healthy, at about 4 ms, and the other host is narrower. The control leaves the link whole."""

import socket
import subprocess
import sys
import threading

from world import MS, World, until, verdict

TRIES = 20
breaks = "control" not in sys.argv


def carry(source: socket.socket, sink: socket.socket) -> None:
    try:
        while (data := source.recv(4096)) and not (breaks and data.startswith(b"commit ")):
            sink.sendall(data)
    except OSError:
        pass
    for end in source, sink:
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def link(door: socket.socket, to: tuple[str, int]) -> None:
    while True:
        ends = door.accept()[0], socket.create_connection(to)
        for pair in ends, ends[::-1]:
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=pair, daemon=True).start()


with World(relayed=True) as w:
    servers = ["s1", "s2", "s3"]
    for server in servers:
        for pair in ("east", server), (server, "east"):
            w.delays[w.number(pair[0]), w.number(pair[1])] = 3.5
    w.one_site(servers, ["east", "west"], "a")
    until(lambda: w.now("east") and w.now("west"), 10, "no span")
    places = {x: (f"{w.real}.{w.number(x)}", w.port + 7) for x in ("east", "west")}
    door = socket.create_server((f"{w.real}.200", 0))
    threading.Thread(target=link, args=(door, places["west"]), daemon=True).start()
    clients = {}
    for name, known in ("east", places | {"west": door.getsockname()}), ("west", places):
        shard = w.procs[f"shard-{name}"] = subprocess.Popen(
            ["build/examples/shard", name, "site"]
            + [f"{x}={a}:{p}" for x, (a, p) in known.items()],
            env={"SPANCLOCK_PAGE": str(w.shm / f"{name}.page")},
            stderr=subprocess.PIPE,
        )
        assert shard.stderr and shard.stderr.readline() == b"ready\n"
        clients[name] = socket.create_connection(places[name], timeout=20).makefile("rw")

    def ask(name: str, line: str) -> str:
        print(line, file=clients[name], flush=True)
        return clients[name].readline().strip()

    stale = []
    for n in range(TRIES):
        moved = ask("east", f"move west/cy{n} east/ann{n} 5")
        seen = ask("west", f"read west/cy{n} east/ann{n}")
        if not moved.startswith("error") and seen.split()[1:] != ["1:-5", "1:5"]:
            stale.append(f"`{moved}`, then `{seen}`")
    widths = {x: round((s[1] - s[0]) / 2 / MS, 2) for x in places if (s := w.now(x))}
    verdict(
        stale,
        f"half-widths {widths} ms; {len(stale)} of {TRIES} reads lacked a transfer that had been"
        f" answered: {stale[:1]}",
    )
