"""Right: a transfer to a shard of examples/shards that gives no answer fails after 3 s, moves
nothing, and frees its local account.
Trigger: the west's shard is paused, so its kernel still answers. The control ends its process."""

import signal
import socket
import subprocess
import sys

from world import World, until, verdict

with World() as w:
    w.one_site(["s1", "s2", "s3"], ["east", "west"], "a")
    until(lambda: w.now("east") and w.now("west"), 10, "no span")
    places = {}
    for name in ("east", "west"):
        with socket.create_server((f"{w.real}.{w.number(name)}", 0)) as probe:
            places[name] = probe.getsockname()
    for name in places:
        shard = w.procs[f"shard-{name}"] = subprocess.Popen(
            ["build/examples/shard", name, "site"]
            + [f"{one}={ip}:{port}" for one, (ip, port) in places.items()],
            env={"SPANCLOCK_PAGE": str(w.shm / f"{name}.page")},
            stderr=subprocess.PIPE,
        )
        assert shard.stderr and shard.stderr.readline() == b"ready\n"

    def ask(line: str) -> str:
        with socket.create_connection(places["east"], timeout=20) as link:
            link.sendall(f"{line}\n".encode())
            try:
                return link.makefile().readline().strip()
            except TimeoutError:
                return "no answer"

    if ask("move east/ann west/cy 2") != "global 1:-2 1:2":
        sys.exit(2)
    if "control" in sys.argv:
        w.kill("shard-west")
    else:
        w.signal(signal.SIGSTOP, "shard-west")
    across, local = ask("move east/ann west/cy 3"), ask("move east/ann east/bob 5")
    verdict(
        not across.startswith("error:") or local != "local 2:-7 1:5",
        f"across regions: {across}; then within the east: {local}",
    )
