"""Right: a local user with no key can't keep a host or a server from giving time (S2, O20).

Trigger: while each daemon restarts, the user `nobody` binds the port of a side output: the agent's
`ntp`, and the server's `http`. Both are unprivileged ports of loopback. The control binds neither.
"""

import os
import socket
import sys
import time

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
NOBODY = 65534


def bound_by_nobody(kind, address):
    os.seteuid(NOBODY)
    try:
        taken = socket.socket(socket.AF_INET, kind)
        taken.bind(address)
        if kind == socket.SOCK_STREAM:
            taken.listen()
        return taken
    finally:
        os.seteuid(0)


with World() as world:
    world.init({"s1": "east", "s2": "east", "s3": "east"})
    http, ntp = (f"{world.real}.200", world.port + 2), (f"{world.real}.200", world.port + 5)
    for path, key, (ip, port) in (
        ("servers/s3/server.toml", "http", http),
        ("hosts/east/agent.toml", "ntp", ntp),
    ):
        config = world.dir / "prod" / path
        config.write_text(f'{key} = "{ip}:{port}"\n{config.read_text()}')
    world.start("s1", "s2", "s3")
    world.host("h1", "east")
    world.healthy()
    until(lambda: world.now("h1"), 10, "the host has no time")

    world.kill("s3", "h1")
    wanted = () if control else ((socket.SOCK_STREAM, http), (socket.SOCK_DGRAM, ntp))
    held = [bound_by_nobody(kind, address) for kind, address in wanted]
    world.start("s3", "h1")
    time.sleep(5)
    ended = [name for name in ("s3", "h1") if world.procs[name].poll() is not None]
    for name in ended:
        print(name, (world.dir / f"{name}.log").read_text().splitlines()[-1])
    verdict(ended, f"daemons that exited with {len(held)} side ports taken: {ended}")
