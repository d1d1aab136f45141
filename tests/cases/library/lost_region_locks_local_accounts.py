"""Right: while a region is lost, the other shard of examples/shards goes on with local commits. A
transfer to the lost region fails, moves nothing, and frees its local account.
Trigger: all packets of the west's shard are dropped, so no connection is closed. The control ends
that shard's process instead, which closes them."""

import os
import socket
import subprocess
import sys

from world import World, until, verdict

if "OWN_NET" not in os.environ:
    os.environ["OWN_NET"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
PLACES = {"east": "127.255.0.1", "west": "127.255.0.2"}


def ask(line: str) -> str:
    with socket.create_connection((PLACES["east"], 7400), timeout=20) as shard:
        shard.sendall(f"{line}\n".encode())
        try:
            return shard.makefile().readline().strip()
        except TimeoutError:
            return "no answer"


with World() as w:
    w.one_site(["s1", "s2", "s3"], list(PLACES), "a")
    for name in PLACES:
        shard = w.procs[f"shard-{name}"] = subprocess.Popen(
            ["build/examples/shard", name, "site", *(f"{x}={PLACES[x]}:7400" for x in PLACES)],
            env={"SPANCLOCK_PAGE": str(w.shm / f"{name}.page")},
            stderr=subprocess.PIPE,
        )
        assert shard.stderr and shard.stderr.readline() == b"ready\n"
    # Healthy servers don't mean that the hosts have the time yet.
    until(lambda: all(map(w.now, PLACES)), 10, "the hosts have no time")
    assert ask("move east/ann west/cy 2") == "global 1:-2 1:2"

    if "control" in sys.argv:
        w.kill("shard-west")
    else:
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"""add table ip lost
                add chain ip lost west {{ type filter hook input priority 0; }}
                add rule ip lost west ip daddr {PLACES["west"]} drop
            """,
            text=True,
            check=True,
        )
    across, local = ask("move east/ann west/cy 3"), ask("move east/ann east/bob 5")
    verdict(
        not across.startswith("error:") or local != "local 2:-7 1:5",
        f"across regions: {across}; then within the east: {local}",
    )
