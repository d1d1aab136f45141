"""Right: reads stay in order when two sites' servers are frozen together and no other machine is.
Trigger: the servers' machines stand still for 2 s, and then have their wall clocks set right. Each
runs an agent, which sends from another of its addresses than the server's. In the control it sends
from the server's."""

import signal
import sys
import time

from world import MS, World, disorder, until, verdict

control = sys.argv[1:] == ["control"]
SITES = {f"{site}{n}": site for site in "ab" for n in (1, 2, 3)}
HOSTS = {f"h{site}{n}": site for site in "ab" for n in (1, 2, 3)}

with World() as world:
    world.software_clocks()
    world.init(SITES)
    world.start(*SITES)
    for host, site in HOSTS.items():
        world.host(host, site)
    for server, site in SITES.items():
        address = world.number(server if control else f"on {server}")
        world.argv[f"on {server}"] = [
            world.bin / "spanclock-agent",
            *("--config", world.dir / f"prod/hosts/{site}/agent.toml"),
            *("--page", world.shm / f"{server}.page", "--listen", f"{world.real}.{address}:0"),
            *("--software-clock", f"{world.shm}/clocks#{world.number(server)}"),
        ]
        world.start(f"on {server}")
    world.healthy()
    until(lambda: all(world.now(host) for host in HOSTS), 10, "no span")
    time.sleep(2)

    frozen = [*SITES, *(f"on {server}" for server in SITES)]
    world.signal(signal.SIGSTOP, *frozen)
    time.sleep(2)
    for server in SITES:
        world.jump(server, -2000 * MS)
    world.signal(signal.SIGCONT, *frozen)
    time.sleep(4)
    count, worst = disorder(world.reads)
verdict(count > 0, f"{count} reads were out of order, by up to {worst:.0f} ms")
