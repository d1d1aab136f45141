"""Right: a host that knows the time stays narrow through a flood of replays, and a sender with no
key can use up capacity only for hosts that the server does not know (S11, C56).
Trigger: a machine on the servers' LAN, with no key, repeats one old request 4,000 times a second to
each server, from two addresses of its own. It answers no ARP for them. In the control it does."""

import socket
import sys
import time
from pathlib import Path

from sandbox import ready, sh, start
from lan import agent_on, cluster, machine, on, watch
from unsent import judge

REPEATER = """
import socket, sys, time
request, ports = open("request", "rb").read(), []
for address in ("10.9.0.101", "10.9.0.102"):
    ports.append(socket.socket(type=socket.SOCK_DGRAM))
    ports[-1].bind((address, 0))
while True:
    for port in ports * 20:
        port.sendto(request, (sys.argv[1], 7340))
    time.sleep(0.01)
"""

servers = cluster(3)
for n in (*range(10, 18), 100):
    machine(n)
# One host has an outdated seed, and whoever has that address now gets one of its requests.
former_seed = socket.socket(type=socket.SOCK_DGRAM)
former_seed.bind(("10.9.0.254", 7340))
former_seed.settimeout(10)
Path("c/hosts/east/old.toml").write_text(
    'site = "east"\nseeds = ["10.9.0.254"]\nkeys = "host.keys"'
)
lost = start(*f"{on(10)} spanclock-agent --config c/hosts/east/old.toml --page /run/t/old".split())
Path("request").write_bytes(former_seed.recv(2000))
lost.kill()

clocks = [agent_on(n)[1] for n in range(10, 18)]
if not all(map(ready, clocks)) or max(watch(clocks, 3)[0]) > 3:
    print("could not set the scene")
    sys.exit(2)
for address in ("10.9.0.101", "10.9.0.102"):
    sh(f"{on(100)} ip addr add {address}/32 dev lo")
if sys.argv[1:] != ["control"]:
    sh(f"{on(100)} sysctl -w net.ipv4.conf.eth0.arp_ignore=1 net.ipv4.conf.eth0.arp_announce=2")
for n in servers:
    start(*on(100).split(), sys.executable, "-c", REPEATER, f"10.9.0.{n}")
    time.sleep(1)
judge(clocks, servers, 45)
