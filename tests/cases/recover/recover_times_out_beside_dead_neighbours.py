"""Right: `recover` removes the silent servers if the rest are no majority, and loses nothing if
half of the members kept running. One reachable server is enough for a command (O11, C43, O5).
Trigger: 24 of 48 servers lose power, on the subnet from which the operator works. In the control
the same servers are killed, but their machines stay on, and answer ARP."""

import os
import sys
import time

from sandbox import ready, sh, start
from lan import agent_on, machine, on, status, watch

SERVERS = int(os.environ.get("SERVERS", 48))
DEAD = int(os.environ.get("DEAD", SERVERS // 2))
EAST, WEST, HOSTS = 200, 201, (210, 211, 212)
# One network namespace stands for all machines of a site.
places = {n: EAST if n <= SERVERS - DEAD else WEST for n in range(1, SERVERS + 1)}
sites = {EAST: "east", WEST: "west"}

for n in (EAST, WEST, *HOSTS):
    machine(n)
flags = " ".join(f"--server s{n},{sites[place]},10.9.0.{n}" for n, place in places.items())
sh(f"spanclock init --dir c {flags}")
sh("sed -i -e '/^http = /d' -e '1i reply_threads = 1' c/servers/*/server.toml")
servers = {}
for n, place in places.items():
    sh(f"{on(place)} ip addr add 10.9.0.{n}/24 dev eth0")
    command = f"{on(place)} spanclock-server --config c/servers/s{n}/server.toml"
    servers[n] = start(*command.split(), log=f"s{n}.log")
clocks = [agent_on(n)[1] for n in HOSTS]
if not all(map(ready, clocks)):
    print("could not set the scene")
    sys.exit(2)
time.sleep(2)

for n, place in places.items():
    if place == WEST:
        servers[n].kill()
if sys.argv[1:] != ["control"]:
    sh(f"ip link set port{WEST} down")
sh("ip neigh flush all")  # as the kernel would within a minute
time.sleep(3)

outcomes = []
while len(outcomes) < 3 and 0 not in outcomes:
    done = sh("spanclock recover --yes --config c/admin.toml")
    outcomes.append(done.returncode)
time.sleep(3)
print(
    f"`recover` exited {outcomes}: {done.stdout.splitlines()[-1][:200]}\n"
    f"the steerer is {status().get('steerer')}, and the hosts have {watch(clocks, 1)[0]} ms"
)
sys.exit(0 if 0 in outcomes else 1)
